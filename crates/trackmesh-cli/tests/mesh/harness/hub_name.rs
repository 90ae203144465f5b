//! A name with several hubs, which the system's resolver finds in a private `/etc/hosts`. No query leaves the process.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use tempfile::TempDir;

use super::{Process, ReservedAddress};

/// The file keeps this length, so that a lookup never finds it truncated.
const HOSTS_FILE_BYTES: usize = 512;

pub struct HubName {
    /// `HOST:PORT`.
    pub address: String,
    directory: TempDir,
}

impl HubName {
    /// Also returns `COUNT` loopback addresses with the name's port, none of which is in the name yet.
    pub fn create<const COUNT: usize>() -> (Self, [ReservedAddress; COUNT]) {
        let (port, addresses) = ReservedAddress::reserve_on_several_hosts();
        let name = Self { address: format!("hubs.test:{port}"), directory: TempDir::new().unwrap() };
        for (file_name, content) in [("hosts", ""), ("nsswitch.conf", "hosts: files\n")] {
            fs::write(name.directory.path().join(file_name), content).unwrap();
        }
        (name, addresses)
    }

    pub fn set_addresses(&self, addresses: &[&String]) {
        let lines =
            addresses.iter().map(|address| format!("{} hubs.test\n", address.split_once(':').unwrap().0));
        let content = format!("{:HOSTS_FILE_BYTES$}\n", String::from_iter(lines));
        let mut file = File::options().write(true).open(self.directory.path().join("hosts")).unwrap();
        file.write_all(content.as_bytes()).unwrap();
    }

    /// Returns a command for `trackmesh` in a mount namespace of its own, in which only this name resolves.
    pub fn create_command(&self) -> Command {
        let script = r#"for file in hosts nsswitch.conf; do mount --bind "$0/$file" "/etc/$file" || exit; done; exec "$@""#;
        let mut command = Process::create_command("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]).env("RESOLV_MULTI", "on");
        command.arg(self.directory.path()).arg(env!("CARGO_BIN_EXE_trackmesh"));
        command
    }
}
