//! Typed optional values at the end of `HELLO`, `EDIT` and `ANNOUNCE`.

use bytes::Bytes;

use super::{Reader, WireError, Writer};
use crate::limits::MAX_PARAMETER_BYTES;

/// The type and the length of a parameter.
const MAX_HEADER_BYTES: usize = 3;

/// The encoded parameters of a message whose types this version does not know.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct Parameters(Bytes);

impl Parameters {
    /// Returns a list of one parameter. A receiver refuses it above [`MAX_PARAMETER_BYTES`].
    pub fn new(parameter_type: u8, value: &[u8]) -> Self {
        let mut bytes = Vec::new();
        write_parameter(&mut bytes, parameter_type, Some(value), Vec::extend_from_slice);
        Self(bytes.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the longest value for each of `parameter_count` more parameters, whose types a receiver may not know.
    pub(super) fn count_free_bytes(&self, parameter_count: usize) -> usize {
        (MAX_PARAMETER_BYTES.saturating_sub(self.0.len()) / parameter_count).saturating_sub(MAX_HEADER_BYTES)
    }

    pub(super) fn encode(&self, body: &mut Vec<u8>) {
        body.extend_from_slice(&self.0);
    }

    /// Reads to the end of `reader`, and keeps the parameters for which `read_known` returns false.
    pub(super) fn decode<'a>(
        reader: &mut Reader<'a>,
        max_bytes: usize,
        mut read_known: impl FnMut(u8, &mut Reader<'a>) -> Result<bool, WireError>,
    ) -> Result<Self, WireError> {
        let mut unknown = Vec::new();
        while !reader.is_empty() {
            let (parameter_type, mut value) = (reader.read_u8()?, reader.read_body()?);
            if !read_known(parameter_type, &mut value)? {
                write_parameter(
                    &mut unknown,
                    parameter_type,
                    Some(value.read_remaining()),
                    Vec::extend_from_slice,
                );
            }
            value.finish()?;
        }
        if unknown.len() > max_bytes {
            return Err(WireError::MessageTooLarge { byte_count: unknown.len() as u64, max_bytes });
        }
        Ok(Self(unknown.into()))
    }

    /// Reads the parameters of an `EDIT`, none of which this version knows.
    pub(super) fn decode_unknown(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Self::decode(reader, MAX_PARAMETER_BYTES, |_, _| Ok(false))
    }
}

/// Writes a parameter if it has a `value`.
pub(super) fn write_parameter<T>(
    body: &mut Vec<u8>,
    parameter_type: u8,
    value: Option<T>,
    write_value: impl FnOnce(&mut Vec<u8>, T),
) {
    if let Some(value) = value {
        body.write_framed(|body| {
            write_value(body, value);
            parameter_type
        });
    }
}
