//! The QMux records that the gateway inspects. The QMux library does not export its codec.

use crate::varint::{read_bytes, read_integer, write_integer};

const RESET_STREAM: u64 = 0x04;
const STOP_SENDING: u64 = 0x05;
const STREAM: u64 = 0x08;
const FIN_BIT: u64 = 1;
const LENGTH_BIT: u64 = 2;
const OFFSET_BIT: u64 = 4;
const MAX_DATA: u64 = 0x10;
const TRANSPORT_PARAMETERS: u64 = 0x3f51_5330_0d0a_0d0a;
const INITIAL_MAX_DATA_PARAMETER: u64 = 0x04;

/// A record that has one frame.
#[derive(Debug, PartialEq)]
pub(super) enum Record {
    Stream { byte_count: u64, is_final: bool },
    ResetStream { stream_id: u64 },
    StopSending,
    MaxData(u64),
    Parameters { initial_max_data: u64 },
}

/// Returns `None` for a record of another type, a malformed one, or one with several frames.
pub(super) fn decode_record(mut input: &[u8]) -> Option<Record> {
    let input = &mut input;
    let record = match read_integer(input)? {
        RESET_STREAM => {
            let [stream_id, _code, final_size] = [(); 3].map(|()| read_integer(input));
            Record::ResetStream { stream_id: final_size.and(stream_id)? }
        }
        STOP_SENDING => read_integer(input).and(read_integer(input)).map(|_| Record::StopSending)?,
        MAX_DATA => Record::MaxData(read_integer(input)?),
        TRANSPORT_PARAMETERS => {
            let mut parameters = read_bytes(input)?;
            let mut entries =
                std::iter::from_fn(|| Some((read_integer(&mut parameters)?, read_bytes(&mut parameters)?)));
            let (_, mut value) = entries.find(|(id, _)| *id == INITIAL_MAX_DATA_PARAMETER)?;
            Record::Parameters { initial_max_data: read_integer(&mut value)? }
        }
        frame_type if frame_type & !(FIN_BIT | LENGTH_BIT | OFFSET_BIT) == STREAM => {
            let _stream_id = read_integer(input)?;
            let _offset = if frame_type & OFFSET_BIT == 0 { 0 } else { read_integer(input)? };
            let data = if frame_type & LENGTH_BIT == 0 { std::mem::take(input) } else { read_bytes(input)? };
            Record::Stream { byte_count: data.len() as u64, is_final: frame_type & FIN_BIT != 0 }
        }
        _ => return None,
    };
    input.is_empty().then_some(record)
}

pub(super) fn encode_max_data(limit: u64) -> Vec<u8> {
    let mut record = vec![MAX_DATA as u8];
    write_integer(&mut record, limit);
    record
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_a_record_only_if_it_has_exactly_one_frame() {
        for (record, expected) in [
            (&b"\x08\x03abc"[..], Some(Record::Stream { byte_count: 3, is_final: false })),
            (b"\x0f\x03\x09\x02ab", Some(Record::Stream { byte_count: 2, is_final: true })),
            (b"\x04\x01\0\0", Some(Record::ResetStream { stream_id: 1 })),
            (b"\x05\x03\0", Some(Record::StopSending)),
            (&encode_max_data(1 << 20), Some(Record::MaxData(1 << 20))),
            (
                b"\xff\x51\x53\x30\r\n\r\n\x06\x01\x01\x09\x04\x01\x20",
                Some(Record::Parameters { initial_max_data: 32 }),
            ),
            (b"\x04\x01\0", None),
            (b"\x05\x03\0\x10\x01", None),
        ] {
            assert_eq!(decode_record(record), expected, "{record:?}");
        }
    }
}
