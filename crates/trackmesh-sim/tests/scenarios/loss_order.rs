//! Which records a full cache loses, and the reason that each lost group gets (D1, D8).

use trackmesh_proto::GapReason::{Expired, Overload};
use trackmesh_proto::limits::MIN_CACHE_BYTES;
use trackmesh_proto::wire::{GapRange, TrackMessage};
use trackmesh_proto::*;

use crate::common::*;
use crate::grid::*;

fn add_small_publisher(world: &mut World, relay: NodeId) -> NodeId {
    let limits = Limits::default().with_cache_bytes(MIN_CACHE_BYTES);
    let publisher = world.add_node(NodeConfig::Publisher(ClientConfig { limits, ..ClientConfig::default() }));
    world.add_link(publisher, relay, LinkConfig::default());
    publisher
}

#[test]
fn small_track_loses_no_later_records_than_a_large_one() {
    run_cases(
        iproduct!([1_100, 1_500, 3_000], (7_000..9_500).step_by(250)),
        |simulation, &(frame_bytes, pause_ms)| {
            let relay = simulation.world.add_relay("relay");
            let publisher = add_small_publisher(&mut simulation.world, relay);
            // The cache stays full while the next session sends the backlog.
            simulation.world.update_link(publisher, relay, |link| link.delay = millis(40));
            let subscriber = simulation.world.add_subscriber("viewer", &[relay]);
            simulation.set_interest(subscriber, &["/"]);
            simulation.publish_track(publisher, "/video", TrackPattern::with_frame_bytes(frame_bytes));
            simulation.publish_track(publisher, "/score", TrackPattern::with_frame_bytes(20));
            simulation.run_for(seconds(3))?;
            simulation.begin_faults();
            simulation.oracle.conditions.allows_loss = true;
            simulation.world.pause_node(relay);
            simulation.run_for(millis(pause_ms))?;
            simulation.world.resume_node(relay);
            simulation.run_for(RECOVERY_TIME)?;

            let find_last_lost_group = |path: &str| {
                let gaps = list_gaps(simulation, subscriber).into_iter();
                gaps.filter(|gap| gap.track.as_str() == path).map(|gap| gap.last_group).max().unwrap_or(0)
            };
            // Both tracks have groups of 1 s, which is also the duration of a segment.
            check_at_most(
                "last lost group",
                find_last_lost_group("/score"),
                find_last_lost_group("/video") + 1,
            )
        },
    );
}

/// The first segment of a track has capacity for four frames.
#[test]
fn publisher_frees_unused_capacity_before_unsent_records() {
    run_cases([300, 600], |simulation, &track_count| {
        let relay = simulation.world.add_relay("relay");
        let publisher = add_small_publisher(&mut simulation.world, relay);
        let subscriber = simulation.world.add_subscriber("viewer", &[relay]);
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(3))?;
        for index in 0..track_count {
            let pattern = TrackPattern { max_frame_count: 1, ..TrackPattern::with_frame_bytes(200) };
            simulation.publish_track(publisher, &format_track_path("/league", index), pattern);
        }
        simulation.run_for(seconds(1))?;
        ensure!(count_frames(simulation, subscriber) == track_count);
        Ok(())
    });
}

#[test]
fn adjacent_gaps_merge_only_if_their_reasons_are_equal() {
    let now = Timestamp::ZERO;
    let mut core = SubscriberCore::new(now, ClientConfig::default());
    core.set_interest(now, parse_prefixes(&["/a"]));
    let session = core.open_session(now, SessionOptions::default());
    core.handle_input(now, session, &encode_hello(PeerKind::Relay));
    while core.poll_output(now, session, &mut Vec::new(), 1 << 20) == OutputStatus::More {}

    let mut input = [encode_data(TrackMessage::Marker { edit_id: EditId(1) }), encode_announce(0)].concat();
    for (group, reason) in (0..).zip([Expired, Expired, Overload, Overload, Expired]) {
        let gap =
            GapRange { seqs: Seq(group)..Seq(group + 1), first_group: group, last_group: group, reason };
        input.extend(encode_data(TrackMessage::Gap { fetch_id: None, alias: Alias(0), gap }));
    }
    core.handle_input(now, session, &input);
    core.handle_timeout(now);
    core.handle_timeout(now + millis(200));

    let gaps = std::iter::from_fn(|| core.poll_event()).filter_map(|event| match event {
        Event::Gap(gap) => Some((gap.first_group..=gap.last_group, gap.reason)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(gaps), [(0..=1, Expired), (2..=3, Overload), (4..=4, Expired)]);
}
