//! The file in which a polled list outlasts its process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::url::HttpsUrl;
use crate::{AuthError, DenyList, compute_digest};

#[derive(Clone, Eq, PartialEq)]
pub(super) struct SavedCopy(PathBuf);

impl SavedCopy {
    /// Each `owner` has its own file for each URL, so that processes can share `directory`. Fails if that is not
    /// writable, unless an earlier process has saved a list.
    pub fn create(directory: Option<&Path>, owner: &str, url: &HttpsUrl) -> Result<Self, AuthError> {
        let directory = directory.map(Into::into).or_else(find_default_directory);
        let name = format!("deny-list-{owner}-{}.toml", compute_digest(url.to_string()));
        let copy = Self(directory.ok_or(AuthError::NoStateDirectory)?.join(name));
        if copy.0.exists() {
            return Ok(copy);
        }
        let result = copy.create_temporary_file().and_then(|(path, _)| fs::remove_file(path));
        result.map_err(|cause| copy.build_error(cause)).map(|()| copy)
    }

    pub fn read_list(&self) -> Option<DenyList> {
        let result = self.0.exists().then(|| DenyList::read_file(&self.0))?;
        result
            .inspect_err(|error| tracing::warn!(error = error.to_string(), "ignoring the saved deny list"))
            .ok()
    }

    /// Replaces the file atomically and durably.
    pub fn write_list(&self, list: &DenyList) -> Result<(), AuthError> {
        let result = self.create_temporary_file().and_then(|(path, mut file)| {
            file.write_all(list.format_toml().as_bytes())
                .and_then(|()| file.sync_all())
                .and_then(|()| fs::rename(&path, &self.0))
                // The write error is the one to report.
                .inspect_err(|_| _ = fs::remove_file(&path))?;
            File::open(self.get_directory())?.sync_all()
        });
        result.map_err(|cause| self.build_error(cause))
    }

    fn get_directory(&self) -> &Path {
        self.0.parent().filter(|path| !path.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }

    fn create_temporary_file(&self) -> io::Result<(PathBuf, File)> {
        // A reload can overlap two pollers of one file, and a start can overlap two processes.
        let path = self.0.with_extension(format!("{:08x}.tmp", fastrand::u32(..)));
        fs::create_dir_all(self.get_directory())?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        Ok((path, file))
    }

    fn build_error(&self, cause: io::Error) -> AuthError {
        AuthError::StateDirectory { path: self.get_directory().into(), cause }
    }
}

/// systemd sets the first variable for a unit with `StateDirectory=`.
fn find_default_directory() -> Option<PathBuf> {
    let read_variable =
        |name| std::env::split_paths(&std::env::var_os(name)?).find(|path| path.is_absolute());
    read_variable("STATE_DIRECTORY")
        .or_else(|| Some(read_variable("XDG_STATE_HOME")?.join("trackmesh")))
        .or_else(|| Some(read_variable("HOME")?.join(".local/state/trackmesh")))
}
