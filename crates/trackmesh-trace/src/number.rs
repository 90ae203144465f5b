//! Validation of the numeric fields of a record.

use std::ops::RangeInclusive;

use serde_json::Number;

use crate::error::check_range;
use crate::{DEFAULT_PRIORITY, MILLISECOND, Micros, RecordError, SECOND, to_milliseconds};

/// 30 days. A larger `at_ms` is probably a Unix time.
const MAX_TIME: Micros = 30 * 86_400 * SECOND;

/// Accepts `30.0` as well as `30`, because JSON does not distinguish them.
pub(crate) fn parse_integer(
    field: &'static str,
    number: Number,
    range: RangeInclusive<u32>,
) -> Result<u32, RecordError> {
    match number.as_f64() {
        Some(value) if value == f64::from(value as u32) && range.contains(&(value as u32)) => {
            Ok(value as u32)
        }
        _ => {
            let expected = format!("an integer from {} to {}", range.start(), range.end());
            Err(RecordError::from_value(field, format_args!("{number}"), expected))
        }
    }
}

pub(crate) fn parse_priority(field: &'static str, number: Option<Number>) -> Result<u8, RecordError> {
    Ok(parse_integer(field, number.unwrap_or(DEFAULT_PRIORITY.into()), 0..=u8::MAX.into())? as u8)
}

pub(crate) fn parse_float(
    field: &'static str,
    number: Number,
    range: RangeInclusive<f64>,
) -> Result<f64, RecordError> {
    check_range(field, number.as_f64().unwrap_or(f64::NAN), range)
}

pub(crate) fn parse_time(
    field: &'static str,
    milliseconds: Number,
    minimum: Micros,
) -> Result<Micros, RecordError> {
    let milliseconds = parse_float(field, milliseconds, 0.0..=to_milliseconds(MAX_TIME))?;
    let time = (milliseconds * MILLISECOND as f64).round() as Micros;
    if time < minimum {
        let expected = format!("at least the preceding `at_ms`, {}", to_milliseconds(minimum));
        return Err(RecordError::from_value(field, format_args!("{milliseconds}"), expected));
    }
    Ok(time)
}
