//! A scripted publisher. The oracle does not know its track, so only the world may run once it has started.

use trackmesh_proto::wire::{Chunk, Message, Record, RecordKind, SessionMessage, TrackMessage};
use trackmesh_proto::{Alias, EditId, Event, PeerKind};

use crate::common::*;
use crate::grid::*;

/// Sends `output`, and an `ACK` of all that `peer` has received.
pub fn send_with_ack(world: &mut World, peer: NodeId, output: Vec<u8>) {
    world.update_raw_peer(peer, |peer, _| {
        let ack = SessionMessage::Ack { bytes_read: peer.input.len() as u64 };
        peer.output.extend(output.into_iter().chain(encode_message(Message::Session(ack))));
    });
}

/// Publishes a frame of `/a` to `relay` every 100 ms, with each of `queue_delays`. Checks that a subscriber gets all.
pub fn publish_queue_delays(
    world: &mut World,
    relay: NodeId,
    queue_delays: impl ExactSizeIterator<Item = u8>,
) -> Result<()> {
    let publisher = add_raw_peer(world, relay, encode_hello(PeerKind::Publisher));
    collect_observations(world, millis(40));
    let mut output = [encode_data(TrackMessage::Marker { edit_id: EditId(1) }), encode_announce(0)].concat();
    let (mut frame_count, expected_count) = (0, queue_delays.len());
    for (group, queue_delay) in (0..).zip(queue_delays) {
        let mut record = Vec::new();
        Record { kind: RecordKind::GroupStart { group }, has_more_fragments: false, payload: &[0; 100] }
            .encode(&mut record);
        Chunk { queue_delay, ..Chunk::new(Alias(0), 1, &record) }.encode(&mut output);
        send_with_ack(world, publisher, std::mem::take(&mut output));
        for (_, observation) in collect_observations(world, millis(100)) {
            if let Observation::Subscriber(Event::Frame(frame)) = observation {
                frame_count += usize::from(frame.track.as_str() == "/a");
            }
        }
    }
    ensure!(frame_count == expected_count, "{frame_count} frames have arrived, expected {expected_count}");
    Ok(())
}
