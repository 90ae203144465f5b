//! Primitive encodings: LEB128 integers, fixed 64-bit integers, text and paths.

use super::VERSION;
use crate::OriginId;
use crate::Scope;
use crate::Seq;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::limits::MAX_SEQ;
use crate::wire::JoinPoint;
use crate::{Path, PathError};
use std::time::Duration;

/// Bytes that do not decode.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum WireError {
    #[error("message ends inside a field")]
    Truncated,
    #[error("message has {byte_count} bytes after its last field")]
    TrailingBytes { byte_count: usize },
    #[error("integer exceeds 63 bits")]
    IntegerOverflow,
    #[error("message declares {byte_count} bytes, the limit is {max_bytes}")]
    MessageTooLarge { byte_count: u64, max_bytes: usize },
    #[error("the peer's protocol versions start at {version}, and do not include {VERSION}")]
    UnsupportedVersion { version: u64 },
    #[error("`{field}` has the invalid value {value}")]
    InvalidValue { field: &'static str, value: u64 },
    #[error("text is not valid UTF-8")]
    InvalidUtf8,
    #[error(transparent)]
    Path(#[from] PathError),
}

/// A bounds-checked reader of one message body.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, byte_count: usize) -> Result<&'a [u8], WireError> {
        match self.0.split_off(..byte_count) {
            Some(bytes) => Ok(bytes),
            None => Err(WireError::Truncated),
        }
    }

    #[inline]
    pub fn read_remaining(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, WireError> {
        Ok(self.read_bytes(1)?[0])
    }

    /// Reads eight little-endian bytes.
    pub fn read_u64(&mut self) -> Result<u64, WireError> {
        Ok(u64::from_le_bytes(self.read_bytes(8)?.try_into().expect("the slice has 8 bytes")))
    }

    /// Reads an LEB128 integer of at most 63 bits, so the sum of two values cannot overflow.
    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, WireError> {
        let mut value = 0;
        for index in 0..9 {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(WireError::IntegerOverflow)
    }

    /// Reads a varint that is at most `max_value`.
    pub fn read_bounded(&mut self, field: &'static str, max_value: u64) -> Result<u64, WireError> {
        let value = self.read_varint()?;
        if value <= max_value { Ok(value) } else { Err(WireError::InvalidValue { field, value }) }
    }

    /// Reads the length of a message body or of a payload.
    #[inline]
    pub(super) fn read_length(&mut self, max_bytes: usize) -> Result<usize, WireError> {
        match self.read_varint()? {
            byte_count if byte_count > max_bytes as u64 => {
                Err(WireError::MessageTooLarge { byte_count, max_bytes })
            }
            byte_count => Ok(byte_count as usize),
        }
    }

    /// Reads a varint length of at most `max_bytes`, then that many bytes of UTF-8.
    pub fn read_text(&mut self, length_field: &'static str, max_bytes: usize) -> Result<&'a str, WireError> {
        let byte_count = self.read_bounded(length_field, max_bytes as u64)?;
        str::from_utf8(self.read_bytes(byte_count as usize)?).map_err(|_| WireError::InvalidUtf8)
    }

    pub fn read_path(&mut self) -> Result<Path, WireError> {
        match self.read_text("path length", MAX_MESSAGE_BYTES) {
            Err(WireError::InvalidUtf8) => Err(PathError::InvalidUtf8.into()),
            text => Ok(text?.parse()?),
        }
    }

    pub(super) fn read_enum<T>(
        &mut self,
        field: &'static str,
        from_repr: fn(u8) -> Option<T>,
    ) -> Result<T, WireError> {
        let value = self.read_u8()?;
        from_repr(value).ok_or(WireError::InvalidValue { field, value: value.into() })
    }

    pub(super) fn read_bool(&mut self, field: &'static str) -> Result<bool, WireError> {
        self.read_enum(field, |value| (value <= 1).then_some(value == 1))
    }

    pub(super) fn read_duration(&mut self, field: &'static str) -> Result<Duration, WireError> {
        self.read_bounded(field, MAX_SEQ).map(Duration::from_micros)
    }

    pub(super) fn read_seq(&mut self, field: &'static str) -> Result<Seq, WireError> {
        self.read_bounded(field, MAX_SEQ).map(Seq)
    }

    pub(super) fn read_join_point(&mut self) -> Result<JoinPoint, WireError> {
        Ok(JoinPoint { seq: self.read_seq("join_seq")?, group: self.read_bounded("join_group", MAX_SEQ)? })
    }

    /// Reads an origin, or 0 for none.
    pub fn read_origin(&mut self) -> Result<Option<OriginId>, WireError> {
        match self.read_u64()? {
            value if value > OriginId::MAX.0 => Err(WireError::InvalidValue { field: "origin", value }),
            value => Ok(Scope(value).get_origin()),
        }
    }

    pub(super) fn read_scope(&mut self) -> Result<Scope, WireError> {
        self.read_u64().map(Scope)
    }

    /// Reads a count, then that many items.
    pub(super) fn read_list<T, C: FromIterator<T>>(
        &mut self,
        read_item: fn(&mut Self) -> Result<T, WireError>,
    ) -> Result<C, WireError> {
        let mut indexes = 0..self.read_varint()?;
        std::iter::from_fn(|| indexes.next().map(|_| read_item(self))).collect()
    }

    /// Reads a length, and returns a reader of that many bytes.
    pub fn read_body(&mut self) -> Result<Self, WireError> {
        let byte_count = self.read_length(MAX_MESSAGE_BYTES)?;
        self.read_bytes(byte_count).map(Self)
    }

    /// Rejects trailing bytes.
    pub fn finish(self) -> Result<(), WireError> {
        if self.is_empty() { Ok(()) } else { Err(WireError::TrailingBytes { byte_count: self.len() }) }
    }
}

/// The encodings that [`Reader`] decodes.
pub trait Writer {
    fn write_u64(&mut self, value: u64);
    /// Writes `value`, which must be below 2^63.
    fn write_varint(&mut self, value: u64);
    fn write_text(&mut self, text: &str);
    /// Writes the type byte that `encode_body` returns, a length, and the body that it appends.
    fn write_framed(&mut self, encode_body: impl FnOnce(&mut Self) -> u8);

    fn write_duration(&mut self, duration: Duration) {
        self.write_varint(crate::time::to_micros(duration).min(MAX_SEQ));
    }

    fn write_join_point(&mut self, join: JoinPoint) {
        self.write_varint(join.seq.0);
        self.write_varint(join.group);
    }
}

/// Passes each byte of `value`, which must be below 2^63, to `push_byte`.
#[inline]
pub(super) fn encode_varint(mut value: u64, mut push_byte: impl FnMut(u8)) {
    debug_assert!(value < 1 << 63, "varint {value} exceeds 63 bits");
    while value >= 0x80 {
        push_byte(value as u8 | 0x80);
        value >>= 7;
    }
    push_byte(value as u8);
}

impl Writer for Vec<u8> {
    fn write_framed(&mut self, encode_body: impl FnOnce(&mut Self) -> u8) {
        let start = self.len();
        self.extend_from_slice(&[0, 0]);
        self[start] = encode_body(self);
        let body_length = self.len() - start - 2;
        if body_length < 0x80 {
            self[start + 1] = body_length as u8;
        } else {
            assert!(
                body_length <= MAX_MESSAGE_BYTES,
                "message of type {:#04x} has {body_length} bytes, the limit is {MAX_MESSAGE_BYTES}",
                self[start]
            );
            let mut length_bytes = Vec::new();
            length_bytes.write_varint(body_length as u64);
            self.splice(start + 1..start + 2, length_bytes);
        }
    }

    fn write_u64(&mut self, value: u64) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn write_varint(&mut self, value: u64) {
        encode_varint(value, |byte| self.push(byte));
    }

    fn write_text(&mut self, text: &str) {
        self.write_varint(text.len() as u64);
        self.extend_from_slice(text.as_bytes());
    }
}
