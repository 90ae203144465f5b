//! Reading a credential file of bounded size.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use crate::AuthError;

pub(crate) fn read_text_file(path: &Path, max_bytes: u64) -> Result<String, AuthError> {
    decode_text(path, &read_bytes(path, max_bytes)?, max_bytes)
}

/// Reads up to `max_bytes + 1` bytes, so that [`decode_text`] detects a larger file.
pub(crate) fn read_bytes(path: &Path, max_bytes: u64) -> Result<Vec<u8>, AuthError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
        .map_err(|cause| AuthError::Read { path: path.into(), cause })?;
    Ok(bytes)
}

/// Fails unless `bytes`, the content of `path`, is UTF-8 of at most `max_bytes`.
pub(crate) fn decode_text(path: &Path, bytes: &[u8], max_bytes: u64) -> Result<String, AuthError> {
    if bytes.len() as u64 > max_bytes {
        let cause = format!("the file exceeds {max_bytes} bytes");
        return Err(AuthError::InvalidContent { file_name: path.display().to_string(), cause });
    }
    io::read_to_string(bytes).map_err(|cause| AuthError::Read { path: path.into(), cause })
}
