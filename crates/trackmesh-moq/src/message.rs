//! The messages that carry one MoQ track through the mesh, one in each mesh frame.
//!
//! A mesh group has no timestamps, is numbered by the mesh and is complete once the next begins.
//! A MoQ group has its own number and may be aborted, so these messages state all three.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use moq_net::{Timescale, Timestamp, track};

/// Begins the first frame of every mesh group. Its first byte is the tag of `TrackInfo`.
const MAGIC: &[u8; 8] = b"\0tm-moq1";
const GROUP_START_TAG: u8 = 1;
const FRAME_TAG: u8 = 2;
const GROUP_END_TAG: u8 = 3;
const GROUP_ABORT_TAG: u8 = 4;
const TRACK_END_TAG: u8 = 5;
const DATAGRAM_TAG: u8 = 6;

/// The largest payload of a [`Message::Frame`] that fits in a mesh frame, beside its tag and its timestamp.
pub(crate) const MAX_PAYLOAD_BYTES: usize = trackmesh::limits::MAX_FRAME_BYTES - 9;

#[derive(Clone, Debug)]
pub(crate) enum Message {
    TrackInfo(track::Info),
    GroupStart {
        sequence: u64,
    },
    /// `timestamp` is in the units of the track's timescale.
    Frame {
        timestamp: u64,
        payload: Bytes,
    },
    GroupEnd,
    /// Directly after `TrackInfo`, it says that the encoder has aborted the track. A later mesh group may continue that.
    GroupAbort,
    TrackEnd,
    Datagram {
        sequence: u64,
        timestamp: u64,
        payload: Bytes,
    },
}

pub(crate) fn parse_timestamp(timestamp: u64, timescale: Timescale) -> moq_net::Result<Timestamp> {
    Timestamp::new(timestamp, timescale).or(Err(moq_net::Error::MalformedTrack))
}

fn decode_sequence(input: &mut Bytes) -> Option<u64> {
    moq_net::VarInt::try_from(input.try_get_u64().ok()?).ok().map(u64::from)
}

impl Message {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        match self {
            Self::TrackInfo(info) => {
                output.put_slice(MAGIC);
                output.put_u64(info.timescale.as_u64());
                output.put_u32(info.max_age.as_millis().try_into().unwrap_or(u32::MAX));
                output.put_u8(info.priority);
            }
            Self::GroupStart { sequence } => {
                output.put_u8(GROUP_START_TAG);
                output.put_u64(*sequence);
            }
            Self::Frame { timestamp, payload } => {
                output.put_u8(FRAME_TAG);
                output.put_u64(*timestamp);
                output.put_slice(payload);
            }
            Self::GroupEnd => output.put_u8(GROUP_END_TAG),
            Self::GroupAbort => output.put_u8(GROUP_ABORT_TAG),
            Self::TrackEnd => output.put_u8(TRACK_END_TAG),
            Self::Datagram { sequence, timestamp, payload } => {
                output.put_u8(DATAGRAM_TAG);
                output.put_u64(*sequence);
                output.put_u64(*timestamp);
                output.put_slice(payload);
            }
        }
        output
    }

    /// Returns `None` if `input` is not a well-formed message.
    pub(crate) fn decode(mut input: Bytes) -> Option<Self> {
        let message = if input.starts_with(MAGIC) {
            input.advance(MAGIC.len());
            Self::TrackInfo(
                track::Info::default()
                    .with_timescale(Timescale::new(input.try_get_u64().ok()?).ok()?)
                    .with_max_age(Duration::from_millis(input.try_get_u32().ok()?.into()))
                    .with_priority(input.try_get_u8().ok()?),
            )
        } else {
            match input.try_get_u8().ok()? {
                GROUP_START_TAG => Self::GroupStart { sequence: decode_sequence(&mut input)? },
                FRAME_TAG => {
                    Self::Frame { timestamp: input.try_get_u64().ok()?, payload: input.split_off(0) }
                }
                GROUP_END_TAG => Self::GroupEnd,
                GROUP_ABORT_TAG => Self::GroupAbort,
                TRACK_END_TAG => Self::TrackEnd,
                DATAGRAM_TAG => Self::Datagram {
                    sequence: decode_sequence(&mut input)?,
                    timestamp: input.try_get_u64().ok()?,
                    payload: input.split_off(0),
                },
                _ => return None,
            }
        };
        input.is_empty().then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_documented_bytes() {
        let info = track::Info::default().with_max_age(Duration::from_millis(258)).with_priority(7);
        let cases: [(Message, &[u8]); 7] = [
            (Message::TrackInfo(info), b"\0tm-moq1\0\0\0\0\0\0\x03\xe8\0\0\x01\x02\x07"),
            (Message::GroupStart { sequence: 9 }, b"\x01\0\0\0\0\0\0\0\x09"),
            (Message::Frame { timestamp: 5, payload: "abc".into() }, b"\x02\0\0\0\0\0\0\0\x05abc"),
            (Message::GroupEnd, b"\x03"),
            (Message::GroupAbort, b"\x04"),
            (Message::TrackEnd, b"\x05"),
            (
                Message::Datagram { sequence: 9, timestamp: 5, payload: "abc".into() },
                b"\x06\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\x05abc",
            ),
        ];
        for (message, expected) in cases {
            assert_eq!(message.encode(), expected);
            assert_eq!(Message::decode(expected.into()).unwrap().encode(), expected);
        }
    }

    #[test]
    fn rejects_malformed_input() {
        let zero_timescale = b"\0tm-moq1\0\0\0\0\0\0\0\0\0\0\0\0\0";
        let oversized_sequence = b"\x01\xff\xff\xff\xff\xff\xff\xff\xff";
        for input in [&b""[..], b"\x09", b"\x01\0", b"\x03trailing", zero_timescale, oversized_sequence] {
            assert!(Message::decode(input.into()).is_none(), "decoded {input:?}");
        }
    }
}
