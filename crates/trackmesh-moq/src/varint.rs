//! QUIC's variable-length integers, which moq-lite and QMux use too.

use bytes::BufMut;
use moq_net::VarInt;

pub(crate) fn read_integer(input: &mut &[u8]) -> Option<u64> {
    VarInt::decode_quic(input).ok().map(VarInt::into_inner)
}

pub(crate) fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_integer(input)?.try_into().ok()?;
    input.split_off(..length)
}

pub(crate) fn read_string<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    str::from_utf8(read_bytes(input)?).ok()
}

pub(crate) fn write_integer(output: &mut Vec<u8>, value: u64) {
    // Encoding fails only if the output is full.
    let _ = VarInt::try_from(value).unwrap_or(VarInt::MAX).encode_quic(output);
}

pub(crate) fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_integer(output, bytes.len() as u64);
    output.put_slice(bytes);
}
