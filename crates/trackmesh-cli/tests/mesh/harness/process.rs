//! A `trackmesh` child process with captured output.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::{TIMEOUT, wait_for_value, wait_until};

/// Dropping it kills the process, and prints its stderr if the test is failing.
pub struct Process {
    description: String,
    child: Child,
    stdout_lines: Receiver<String>,
    stderr: Arc<Mutex<String>>,
    stderr_reader: JoinHandle<()>,
}

/// The result of a process that has exited.
#[derive(Debug)]
pub struct Output {
    /// `None` if a signal ended the process.
    pub exit_code: Option<i32>,
    /// The lines that `receive_line` had not returned.
    pub stdout: String,
    pub stderr: String,
}

/// Runs `trackmesh ARGUMENTS` with empty stdin until it exits.
#[track_caller]
pub fn run_command(arguments: &[&str]) -> Output {
    let mut process = Process::spawn(arguments);
    process.close_stdin();
    process.wait_for_exit()
}

impl Process {
    /// Returns a command for `program` without the caller's `TRACKMESH_*` variables, except the one that starts workers.
    pub fn create_command(program: &str) -> Command {
        let mut command = Command::new(program);
        command.env_clear().envs(std::env::vars_os().filter(|(name, _)| {
            name == "TRACKMESH_MIN_THREADS" || !name.as_encoded_bytes().starts_with(b"TRACKMESH_")
        }));
        command
    }

    /// Starts `trackmesh ARGUMENTS`.
    pub fn spawn(arguments: &[impl AsRef<OsStr>]) -> Self {
        Self::spawn_command(Self::create_command(env!("CARGO_BIN_EXE_trackmesh")).args(arguments))
    }

    #[cfg(target_os = "linux")]
    pub fn spawn_with_descriptor_limit(limit: u64, arguments: &[impl AsRef<OsStr>]) -> Self {
        let script = format!(r#"ulimit -n {limit}; exec "$0" "$@""#);
        Self::spawn_command(
            Self::create_command("sh").args(["-c", &script, env!("CARGO_BIN_EXE_trackmesh")]).args(arguments),
        )
    }

    pub fn spawn_command(command: &mut Command) -> Self {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (sender, stdout_lines) = mpsc::channel();
        spawn_line_reader(child.stdout.take().unwrap(), move |line| _ = sender.send(line));
        let stderr = Arc::new(Mutex::new(String::new()));
        let log = stderr.clone();
        let stderr_reader = spawn_line_reader(child.stderr.take().unwrap(), move |line| {
            *log.lock().unwrap() += &(line + "\n")
        });
        let description = format!("{:?}", command.get_args().collect::<Vec<_>>());
        Self { description, child, stdout_lines, stderr, stderr_reader }
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_raw(self.child.id().cast_signed())
    }

    /// SIGSTOP pauses the process, and SIGCONT resumes it.
    pub fn send_signal(&self, signal: Signal) {
        kill(self.get_pid(), signal).unwrap();
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    /// A process that has exited shows in its output, so a write error is ignored.
    pub fn write_stdin(&mut self, input: impl AsRef<[u8]>) {
        let _ = self.child.stdin.as_mut().expect("stdin is open").write_all(input.as_ref());
    }

    pub fn close_stdin(&mut self) {
        self.child.stdin = None;
    }

    /// Waits for the next line of stdout.
    #[track_caller]
    pub fn receive_line(&self) -> String {
        self.stdout_lines.recv_timeout(TIMEOUT).expect("a line on stdout")
    }

    /// Returns the lines of stdout that have arrived, without waiting.
    pub fn take_printed_lines(&self) -> Vec<String> {
        self.stdout_lines.try_iter().collect()
    }

    /// Returns everything written to stderr so far.
    pub fn get_stderr(&self) -> String {
        self.stderr.lock().unwrap().clone()
    }

    #[track_caller]
    pub fn wait_for_stderr(&self, text: &str) {
        wait_until(&format!("stderr contains {text:?}"), || self.get_stderr().contains(text));
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> Output {
        let status =
            wait_for_value(&format!("{} exits", self.description), || self.child.try_wait().unwrap());
        wait_until("stderr ends", || self.stderr_reader.is_finished());
        let stdout = self.stdout_lines.iter().map(|line| line + "\n").collect();
        Output { exit_code: status.code(), stdout, stderr: self.get_stderr() }
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("--- stderr of {}\n{}", self.description, self.get_stderr());
        }
    }
}

impl Output {
    /// Asserts exit status 0, and returns stdout.
    #[track_caller]
    pub fn assert_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    /// Asserts the exit status, and that stderr contains each of `expected_texts`.
    #[track_caller]
    pub fn assert_failure(&self, exit_code: i32, expected_texts: &[&str]) {
        assert_eq!(self.exit_code, Some(exit_code), "{self:?}");
        for text in expected_texts {
            assert!(self.stderr.contains(text), "expected {text:?} in stderr: {}", self.stderr);
        }
    }
}

fn spawn_line_reader(
    pipe: impl Read + Send + 'static,
    handle_line: impl FnMut(String) + Send + 'static,
) -> JoinHandle<()> {
    std::thread::spawn(|| BufReader::new(pipe).lines().map_while(Result::ok).for_each(handle_line))
}
