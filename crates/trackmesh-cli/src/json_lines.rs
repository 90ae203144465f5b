//! The JSON Lines input of `pub --json` and `sub --json`.

use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use tokio::sync::oneshot;
use trackmesh::limits::MAX_FRAME_BYTES;

use crate::error::CliError;

/// Leaves room for the largest frame in base64.
const MAX_LINE_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// The default capacity of a pipe.
const READ_BUFFER_BYTES: usize = 64 * 1024;
/// How much of an invalid line its error message quotes.
const MAX_QUOTED_BYTES: usize = 160;

/// Passes each non-blank line of `stdin` to `handle_line` on a new thread, until its end or an
/// error. A [`CliError::Usage`] gains the line's number and text. The thread never delays exit.
pub fn spawn_stdin_reader(
    stdin: impl Read + Send + 'static,
    handle_line: impl FnMut(&str) -> Result<(), CliError> + Send + 'static,
) -> impl Future<Output = Result<(), CliError>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || {
        let stdin = BufReader::with_capacity(READ_BUFFER_BYTES, stdin);
        let _ = sender.send(read_lines(stdin, handle_line));
    });
    async { receiver.await? }
}

/// Parses one line as a JSON object.
pub fn parse_record<'a, T: Deserialize<'a>>(line: &'a str) -> Result<T, CliError> {
    // serde would also accept an array of the fields in declaration order.
    if !line.starts_with('{') {
        return Err(CliError::Usage(anyhow!("expected a JSON object")));
    }
    // serde_json sees one line at a time, so its line number would mislead.
    serde_json::from_str(line)
        .map_err(|error| CliError::Usage(anyhow!(error.to_string().replace(" at line 1 ", " at "))))
}

fn read_lines(
    mut input: impl BufRead,
    mut handle_line: impl FnMut(&str) -> Result<(), CliError>,
) -> Result<(), CliError> {
    let mut line = Vec::new();
    for line_number in 1u64.. {
        line.clear();
        let mut bounded_input = input.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        match bounded_input.read_until(b'\n', &mut line) {
            Ok(0) => break,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            result => result.context("cannot read stdin")?,
        };
        let result = match decode_line(&line) {
            Ok("") => continue,
            Ok(text) => handle_line(text),
            Err(error) => Err(CliError::Usage(error)),
        };
        if let Err(CliError::Usage(error)) = result {
            return Err(CliError::Usage(anyhow!(describe_invalid_line(line_number, &line, &error))));
        }
        result?;
    }
    Ok(())
}

fn decode_line(line: &[u8]) -> anyhow::Result<&str> {
    ensure!(line.len() <= MAX_LINE_BYTES, "line exceeds the limit of {MAX_LINE_BYTES} bytes");
    let text = str::from_utf8(line).context("input must be UTF-8")?;
    Ok(text.trim_start_matches('\u{feff}').trim())
}

fn describe_invalid_line(line_number: u64, line: &[u8], error: &anyhow::Error) -> String {
    let line = line.trim_ascii();
    let quoted_text = String::from_utf8_lossy(&line[..line.len().min(MAX_QUOTED_BYTES)]);
    let ellipsis = if line.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    format!("stdin line {line_number}: {error:#}: {quoted_text}{ellipsis}")
        .replace(char::is_control, "\u{fffd}")
}
