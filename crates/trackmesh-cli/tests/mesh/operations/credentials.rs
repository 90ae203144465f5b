//! Credentials made with the `cert` and `token` commands, for the other modules' tests.

use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use tempfile::TempDir;

use crate::harness::{Process, Relay, run_command, wait_until};

/// A directory with a CA and a token key pair.
pub struct Credentials(TempDir);

/// Owned command-line arguments.
pub struct Flags(Vec<String>);

impl Flags {
    /// Returns `arguments` followed by these flags.
    pub fn append_to<'a>(&'a self, arguments: &[&'a str]) -> Vec<&'a str> {
        arguments.iter().copied().chain(self.0.iter().map(String::as_str)).collect()
    }
}

impl Credentials {
    pub fn generate() -> Self {
        let credentials = Self(TempDir::new().unwrap());
        let directory = credentials.get_path("");
        run_command(&["cert", "ca", "--output-dir", &directory]).assert_success();
        run_command(&["token", "keygen", "--output-dir", &directory]).assert_success();
        credentials
    }

    pub fn get_path(&self, file_name: &str) -> String {
        self.0.path().join(file_name).display().to_string()
    }

    pub fn read_file(&self, file_name: &str) -> String {
        std::fs::read_to_string(self.get_path(file_name)).unwrap()
    }

    /// Writes `ID.pem` and `ID.key`, and returns the flags of a relay that uses them.
    pub fn issue_certificate(&self, id: &str) -> Flags {
        let directory = self.get_path("");
        run_command(&["cert", "issue", id, "--ca-dir", &directory, "--output-dir", &directory])
            .assert_success();
        self.build_flags(&[
            ("tls-ca", "ca.pem"),
            ("tls-cert", &format!("{id}.pem")),
            ("tls-key", &format!("{id}.key")),
            ("token-key", "token.pub"),
        ])
    }

    /// Writes or replaces `NAME.jwt`, and returns the flags of a client that uses it.
    pub fn issue_token(&self, name: &str, grant: &[&str]) -> Flags {
        let file_name = format!("{name}.jwt");
        let flags = self.build_flags(&[("key", "token.key"), ("output", &file_name)]);
        run_command(&flags.append_to(&[&["token", "issue"], grant].concat())).assert_success();
        self.build_flags(&[("ca", "ca.pem"), ("token-file", &file_name)])
    }

    /// Starts a secured relay with its most detailed log.
    pub fn start_relay(&self, id: &str, peers: &[&Relay]) -> Relay {
        Relay::start_with_flags(id, peers, &self.issue_certificate(id).append_to(&["--log-level", "trace"]))
    }

    fn build_flags(&self, files: &[(&str, &str)]) -> Flags {
        Flags(
            files.iter().map(|(flag, file_name)| format!("--{flag}={}", self.get_path(file_name))).collect(),
        )
    }
}

#[test]
fn keeps_a_renewed_token_file_readable_by_its_owner_and_group() {
    let credentials = Credentials::generate();
    credentials.issue_token("service", &["--admin"]);
    let path = credentials.get_path("service.jwt");
    let get_access = || std::fs::metadata(&path).map(|file| (file.uid(), file.gid(), file.mode())).unwrap();
    // Only root can change the owner.
    if get_access().0 == 0 {
        chown(&path, Some(65534), Some(65534)).unwrap();
    }
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
    let expected_access = get_access();

    credentials.issue_token("service", &["--admin"]);

    assert_eq!(get_access(), expected_access);
}

#[test]
fn keeps_a_token_file_readable_by_all_only_if_it_had_a_token() {
    let credentials = Credentials::generate();
    let path = credentials.get_path("service.jwt");
    std::fs::write(&path, "").unwrap();
    for expected_mode in [0o600, 0o644] {
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();

        credentials.issue_token("service", &["--admin"]);

        assert_eq!(std::fs::metadata(&path).unwrap().mode() & 0o777, expected_mode);
    }
}

#[test]
fn client_logs_a_token_file_that_stays_unreadable() {
    let credentials = Credentials::generate();
    let relay = credentials.start_relay("hub", &[]);
    let flags = credentials.issue_token("viewer", &["--subscribe", "/"]);
    let client =
        Process::spawn(&flags.append_to(&["sub", "--relay", &relay.address, "--name=viewer", "/league"]));
    relay.wait_for_session("viewer");
    // The client must have found the file before it is removed.
    credentials.issue_token("viewer", &["--subscribe", "/", "--subject", "renewed"]);
    wait_until("the renewal", || relay.wait_for_session("viewer").subject.is_some());

    std::fs::remove_file(credentials.get_path("viewer.jwt")).unwrap();

    client.wait_for_stderr("cannot read token file");
}
