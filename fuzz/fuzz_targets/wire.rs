//! The decoder never panics, and whatever it accepts survives a round trip.

#![no_main]

use arbitrary::Arbitrary;
use trackmesh_proto::limits::MAX_MESSAGE_BYTES;
use trackmesh_proto::wire::{Message, TrackMessage, Writer};
use trackmesh_sim::world::take_message;

/// A message with a list or text of up to the full size. Mutation alone rarely keeps its lengths consistent.
#[derive(Arbitrary)]
struct ListMessage<'a> {
    message_type: u8,
    has_count: bool,
    omitted_item_count: u16,
    head: &'a [u8],
    item: &'a [u8],
    tail: &'a [u8],
}

impl ListMessage<'_> {
    fn encode(&self) -> Vec<u8> {
        let capacity = MAX_MESSAGE_BYTES.saturating_sub(self.head.len() + self.tail.len());
        let item_count = (capacity / self.item.len().max(1)).saturating_sub(self.omitted_item_count.into());
        let (mut header, mut body) = (vec![self.message_type], self.head.to_vec());
        if self.has_count {
            body.write_varint(item_count as u64);
        }
        body.extend([&self.item.repeat(item_count), self.tail].concat());
        header.write_varint(body.len() as u64);
        [header, body].concat()
    }
}

/// Appends a later `part` of a message that the encoder has split.
fn join_parts<'a>(mut message: Message<'a>, part: Message<'a>) -> Message<'a> {
    use TrackMessage::{Edit, Unpark};
    match (&mut message, part) {
        (
            Message::Track(Edit { is_last, edit, .. }),
            Message::Track(Edit { is_last: is_last_part, edit: part, .. }),
        ) if !*is_last => {
            edit.remove.extend(part.remove);
            edit.add.extend(part.add);
            *is_last = is_last_part;
        }
        (Message::Track(Unpark { runs, .. }), Message::Track(Unpark { runs: part, .. })) => runs.extend(part),
        (_, part) => panic!("{part:?} cannot continue a message"),
    }
    message
}

fn check_round_trip(input: &[u8]) {
    let Ok(Some((message, byte_count))) = Message::decode(input) else { return };
    for length in [byte_count / 2, byte_count - 1] {
        assert_eq!(Message::decode(&input[..length]), Ok(None), "a partial message is incomplete");
    }
    let mut output = Vec::new();
    message.encode(&mut output);
    let mut remainder = &output[..];
    let decoded = std::iter::from_fn(|| take_message(&mut remainder)).reduce(join_parts);
    assert_eq!((decoded, remainder.len()), (Some(message), 0));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_round_trip(input);
    if let Ok(message) = ListMessage::arbitrary_take_rest(arbitrary::Unstructured::new(input)) {
        check_round_trip(&message.encode());
    }
});
