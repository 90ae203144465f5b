//! The error of a command, and its exit status.

use std::io;
use std::process::ExitCode;

use trackmesh_service::{flush_log, write_final_line};

/// Why a command stopped. `?` converts any error to [`CliError::Failure`].
#[derive(Debug)]
pub enum CliError {
    /// A violated promise, a refusal or an unreachable relay: exit status 1.
    Failure(anyhow::Error),
    /// Bad usage or input: exit status 2.
    Usage(anyhow::Error),
    /// The reader of stdout has exited, as in `trackmesh ls | head`: exit status 0, no message.
    StdoutClosed,
}

impl CliError {
    /// Marks `error` as bad usage or input: `.map_err(CliError::usage)`.
    pub fn usage(error: impl Into<anyhow::Error>) -> Self {
        Self::Usage(error.into())
    }

    /// Converts the error of a write to stdout: `.map_err(CliError::from_stdout_error)`.
    pub fn from_stdout_error(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::BrokenPipe => Self::StdoutClosed,
            _ => Self::Failure(anyhow::Error::new(error).context("cannot write to stdout")),
        }
    }
}

/// Writes the queued log lines and any error with its causes to stderr, and returns the exit status.
pub fn finish_command(result: Result<(), CliError>) -> ExitCode {
    let (error, exit_status) = match result {
        Err(CliError::Failure(error)) => (error, 1),
        Err(CliError::Usage(error)) => (error, 2),
        Ok(()) | Err(CliError::StdoutClosed) => {
            flush_log();
            return ExitCode::SUCCESS;
        }
    };
    write_final_line(&format!("error: {error:#}"));
    ExitCode::from(exit_status)
}

impl<E: Into<anyhow::Error>> From<E> for CliError {
    fn from(error: E) -> Self {
        Self::Failure(error.into())
    }
}
