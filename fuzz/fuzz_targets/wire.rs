//! The decoder never panics, and whatever it accepts survives a round trip.

#![no_main]

use trackmesh_proto::wire::Message;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(Some((message, byte_count))) = Message::decode(input) else { return };
    for length in [byte_count / 2, byte_count - 1] {
        assert_eq!(Message::decode(&input[..length]), Ok(None), "a partial message is incomplete");
    }
    let mut output = Vec::new();
    message.encode(&mut output);
    assert_eq!(Message::decode(&output), Ok(Some((message, output.len()))));
});
