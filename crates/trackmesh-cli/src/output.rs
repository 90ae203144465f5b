//! Prints the results of commands that finish at once.

use std::fmt::Display;
use std::io::{self, Write};

use serde::Serialize;
use tabwriter::TabWriter;

use crate::error::CliError;

pub fn print_line(line: impl Display) -> Result<(), CliError> {
    writeln!(io::stdout(), "{line}").map_err(CliError::from_stdout_error)
}

pub fn print_json(value: &impl Serialize) -> Result<(), CliError> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Prints aligned columns. Control characters are escaped, because clients choose their names.
pub fn print_table<const N: usize>(
    titles: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Result<(), CliError> {
    let mut table = TabWriter::new(io::stdout().lock());
    std::iter::once(titles.map(String::from))
        .chain(rows)
        .try_for_each(|row| writeln!(table, "{}", row.map(escape_controls).join("\t")))
        .and_then(|()| table.flush())
        .map_err(CliError::from_stdout_error)
}

/// Returns the text of `value`, or `-` for an empty cell.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Quotes `text` if it has a control character.
pub fn escape_controls(text: String) -> String {
    if text.contains(char::is_control) { format!("{text:?}") } else { text }
}
