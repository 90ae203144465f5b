//! PEM documents, and the files that store them.

use std::fmt;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustls::pki_types::pem::PemObject;
use trackmesh_transport::normalize_pem;

use crate::AuthError;
use crate::file::read_text_file;

/// Bounds a PEM file at about 1,500 certificates.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// PEM text, and the name by which errors refer to it. `Debug` prints only the name.
#[derive(Clone)]
pub struct Pem {
    name: String,
    text: String,
}

impl Pem {
    pub fn new(name: impl Into<String>, text: &str) -> Self {
        Self { name: name.into(), text: normalize_pem(text) }
    }

    pub fn read_file(path: impl AsRef<Path>) -> Result<Self, AuthError> {
        let path = path.as_ref();
        Ok(Self::new(path.display().to_string(), &read_text_file(path, MAX_FILE_BYTES)?))
    }

    /// Creates the file `path`, which must not exist. A private key gets mode 0600.
    pub fn write_file(&self, path: impl AsRef<Path>) -> Result<(), AuthError> {
        let path = path.as_ref();
        let mode = if self.text.contains("PRIVATE KEY-----") { 0o600 } else { 0o644 };
        let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
        let write_text = |mut file: fs::File| {
            file.write_all(self.text.as_bytes()).inspect_err(|_| {
                // An incomplete file would block the retry. The write error is the one to report.
                let _ = fs::remove_file(path);
            })
        };
        file.and_then(write_text).map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => AuthError::AlreadyExists { path: path.into() },
            _ => AuthError::Write { path: path.into(), cause },
        })
    }

    /// Creates every file, or removes those it created, so that no half of a pair remains.
    pub fn write_files(files: &[(PathBuf, Self)]) -> Result<(), AuthError> {
        for (index, (path, pem)) in files.iter().enumerate() {
            pem.write_file(path).inspect_err(|_| {
                for (created_path, _) in &files[..index] {
                    // The write error is the one to report.
                    let _ = fs::remove_file(created_path);
                }
            })?;
        }
        Ok(())
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns every section of type `T`, of which there is at least one. `label` names the type.
    pub(crate) fn parse_sections<T: PemObject>(&self, label: &str) -> Result<Vec<T>, AuthError> {
        // The parser's errors quote the input, which may be a private key.
        let sections: Vec<T> = T::pem_slice_iter(self.text.as_bytes())
            .collect::<Result<_, _>>()
            .map_err(|_| self.build_error("a PEM section is truncated or is not valid base64"))?;
        if sections.is_empty() {
            return Err(self.build_error(format!("no PEM section has the label `{label}`")));
        }
        Ok(sections)
    }

    /// Returns the first private key of type `T`.
    pub(crate) fn parse_private_key<T: PemObject>(&self) -> Result<T, AuthError> {
        // The markers of PKCS #8, and of OpenSSL's traditional format.
        if ["BEGIN ENCRYPTED PRIVATE KEY", "Proc-Type: 4,ENCRYPTED"]
            .iter()
            .any(|marker| self.text.contains(marker))
        {
            return Err(self
                .build_error("the key is encrypted; decrypt it with `openssl pkey -in FILE -out NEW_FILE`"));
        }
        Ok(self.parse_sections("PRIVATE KEY")?.remove(0))
    }

    pub(crate) fn build_error(&self, cause: impl fmt::Display) -> AuthError {
        AuthError::InvalidContent { file_name: self.name.clone(), cause: cause.to_string() }
    }
}

impl fmt::Debug for Pem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pem").field("name", &self.name).finish_non_exhaustive()
    }
}
