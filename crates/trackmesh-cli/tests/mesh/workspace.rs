//! Running `bench` commands in a temporary directory.

use std::fs;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::Process;

/// The working directory of the commands of one test. Their temporary files go into `tmp` below it.
pub struct Workspace(pub TempDir);

impl Workspace {
    pub fn create() -> Self {
        let directory = TempDir::new().unwrap();
        fs::create_dir(directory.path().join("tmp")).unwrap();
        Self(directory)
    }

    /// Writes a trace of the lines in `header`, followed by `records`.
    pub fn with_records(header: &str, records: &[Value], end_ms: u64) -> Self {
        let workspace = Self::create();
        let records: String = records.iter().map(|record| format!("{record}\n")).collect();
        workspace
            .write_file("trace", &format!("{header}{records}{}", json!({"at_ms": end_ms, "type": "end"})));
        workspace
    }

    pub fn with_scenario(arguments: &str) -> Self {
        let workspace = Self::create();
        workspace.write_file("trace", &workspace.run_successfully(&format!("bench generate {arguments}")));
        workspace
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.0.path().join(name), text).unwrap();
    }

    pub fn spawn_command(&self, arguments: &str) -> Process {
        let mut command = Process::create_command(env!("CARGO_BIN_EXE_trackmesh"));
        command
            .args(arguments.split(' '))
            .current_dir(self.0.path())
            .env("TMPDIR", self.0.path().join("tmp"));
        Process::spawn_command(&mut command)
    }

    #[track_caller]
    pub fn run_successfully(&self, arguments: &str) -> String {
        self.spawn_command(arguments).wait_for_exit().assert_success()
    }

    pub fn count_temporary_files(&self) -> usize {
        fs::read_dir(self.0.path().join("tmp")).unwrap().count()
    }

    /// Runs a command that writes a report, and returns the report.
    #[track_caller]
    pub fn assert_no_violations(&self, arguments: &str) -> Value {
        self.run_successfully(&format!("{arguments} --report report"));
        let report: Value = serde_json::from_slice(&fs::read(self.0.path().join("report")).unwrap()).unwrap();
        assert_eq!(report["violations"], json!({"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "P6": 0}));
        for field in
            ["frames_published", "frames_delivered", "control_bytes", "relay_cpu_s", "relay_rss_max_bytes"]
        {
            assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
        }
        assert_eq!(self.count_temporary_files(), 0);
        report
    }

    #[track_caller]
    pub fn assert_lossless(&self, arguments: &str) -> Value {
        let report = self.assert_no_violations(arguments);
        assert_eq!(report["gap_count"], 0);
        report
    }
}
