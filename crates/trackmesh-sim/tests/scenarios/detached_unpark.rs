//! Covering a parked route again, after a fetch of its detached track was answered with `NOT_CACHED`.

use trackmesh_proto::wire::{Fetch, FetchRange, TrackMessage};
use trackmesh_proto::{Epoch, FetchId, PeerKind, Scope, Seq};

use crate::common::*;
use crate::grid::*;
use crate::raw_publisher::*;

/// Sends `output` from the scripted `peer`, and keeps its session open for `duration_ms`.
fn send_output(world: &mut World, peer: NodeId, mut output: Vec<u8>, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        send_with_ack(world, peer, std::mem::take(&mut output));
        world.run_for(millis(100));
    }
}

#[test]
fn route_that_is_listed_as_its_parking_expires_is_activated_once() -> Result<()> {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let viewer = world.add_subscriber("viewer", &[relay]);
    request_interest(world, viewer, &["/a"]);
    world.run_for(seconds(2));
    publish_queue_delays(world, relay, [0; 3].into_iter())?;
    world.crash_node(viewer);
    // The silent publisher times out, which detaches its track.
    world.run_for(seconds(5));

    let peer = add_raw_peer(world, relay, encode_hello(PeerKind::Subscriber));
    world.run_for(millis(40));
    send_output(world, peer, encode_edit(1, &[], &["/a"]), 100);
    let range = FetchRange { fetch_id: FetchId(1), scope: Scope::ANY, seqs: Seq(3)..Seq(4) };
    let fetch = Fetch { path: parse_path("/a"), epoch: Epoch(0), range };
    send_output(world, peer, encode_data(TrackMessage::Fetch(fetch)), 100);
    send_output(world, peer, encode_edit(2, &["/a"], &[]), 2_900);
    let count_activations = |world: &World| {
        world.sum_relay_counter("routes_announced") + world.sum_relay_counter("routes_unparked")
    };
    let previous_count = count_activations(world);

    // The sweep and the listing both queue the track before the relay writes again.
    world.pause_node(relay);
    send_output(world, peer, encode_edit(3, &[], &["/a"]), 1_200);
    world.resume_node(relay);
    send_output(world, peer, Vec::new(), 100);
    assert_eq!(count_activations(world) - previous_count, 1);
    assert_eq!(world.sum_relay_counter("routes_forgotten"), 0);
    Ok(())
}
