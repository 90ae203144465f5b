//! Why a trace is invalid.

use std::fmt::Debug;
use std::ops::RangeInclusive;

/// An invalid record and its line number, from 1.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number}: {cause}")]
pub struct TraceError {
    pub line_number: usize,
    pub cause: RecordError,
}

/// What is wrong with one record, or with one option of a generator.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum RecordError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{message} (column {column} of {excerpt:?})")]
    Json { message: String, column: usize, excerpt: String },
    #[error("the line exceeds the limit of {limit} bytes")]
    LineTooLong { limit: u64 },
    #[error("field `{field}` is missing")]
    MissingField { field: &'static str },
    #[error("`{field}` is {value}, expected {expected}")]
    InvalidValue { field: &'static str, value: String, expected: String },
    #[error("a declaration follows an event; declarations come first")]
    LateDeclaration,
    #[error("a record follows the `end` event")]
    RecordAfterEnd,
    #[error("the trace has no `end` event; the file may be truncated")]
    MissingEnd,
}

impl RecordError {
    pub(crate) fn from_value(field: &'static str, value: impl Debug, expected: impl Into<String>) -> Self {
        Self::InvalidValue { field, value: truncate_text(&format!("{value:?}")), expected: expected.into() }
    }
}

pub(crate) fn check_range<T: Debug + PartialOrd>(
    field: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, RecordError> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(RecordError::from_value(field, value, format!("{:?} to {:?}", range.start(), range.end())))
}

/// Shortens `text` for an error message.
pub(crate) fn truncate_text(text: &str) -> String {
    text.char_indices().nth(160).map_or_else(|| text.into(), |(index, _)| format!("{}...", &text[..index]))
}
