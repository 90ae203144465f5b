//! Payloads that identify their frame, so that the judge need not trust the product's numbering.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, Serialize};

const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Serialize)]
pub struct FrameId {
    pub publication: usize,
    /// Counts the frames of the publication from 0.
    pub index: usize,
}

/// Returns the base64 payload: `frame`, `byte_count`, then pseudo-random bytes seeded by `frame`.
pub fn encode_payload(frame: FrameId, byte_count: usize) -> String {
    BASE64_STANDARD.encode(generate_bytes(frame, byte_count))
}

pub fn deserialize_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<FrameId>, D::Error> {
    Ok(decode_payload(&String::deserialize(deserializer)?))
}

fn decode_payload(text: &str) -> Option<FrameId> {
    let bytes = BASE64_STANDARD.decode(text).ok()?;
    let (fields, _) = bytes.get(..HEADER_BYTES)?.as_chunks();
    let [publication, index] = [fields[0], fields[1]].map(|field| u32::from_le_bytes(field) as usize);
    let frame = FrameId { publication, index };
    (bytes == generate_bytes(frame, bytes.len())).then_some(frame)
}

fn generate_bytes(frame: FrameId, byte_count: usize) -> Vec<u8> {
    let mut bytes =
        [frame.publication, frame.index, byte_count].map(|field| (field as u32).to_le_bytes()).concat();
    bytes.resize(byte_count, 0);
    let seed = (frame.publication as u64) << 32 | frame.index as u64;
    fastrand::Rng::with_seed(seed).fill(&mut bytes[HEADER_BYTES..]);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_only_an_unaltered_payload() {
        let frame = FrameId { publication: 3, index: 70 };
        assert_eq!(decode_payload(&encode_payload(frame, 100)), Some(frame));
        let mut bytes = generate_bytes(frame, 100);
        assert_eq!(decode_payload(&BASE64_STANDARD.encode(&bytes[..60])), None);
        bytes[99] ^= 1;
        assert_eq!(decode_payload(&BASE64_STANDARD.encode(&bytes)), None);
    }
}
