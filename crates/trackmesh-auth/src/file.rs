//! Reading a credential file of bounded size.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use crate::AuthError;

pub(crate) fn read_text_file(path: &Path, max_bytes: u64) -> Result<String, AuthError> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(max_bytes + 1)))
        .map_err(|cause| AuthError::Read { path: path.into(), cause })?;
    if text.len() as u64 > max_bytes {
        let cause = format!("the file exceeds {max_bytes} bytes");
        return Err(AuthError::InvalidContent { file_name: path.display().to_string(), cause });
    }
    Ok(text)
}
