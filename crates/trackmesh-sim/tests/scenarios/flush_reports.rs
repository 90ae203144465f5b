//! A flush fails for a loss anywhere between the publisher and a subscriber's relay, and for no other (D9).

use std::time::Duration;

use trackmesh_proto::wire::{Hello, Outage, Query, QueryBody, SessionMessage};
use trackmesh_proto::{
    ClientConfig, CloseCode, CloseReason, Endpoint, Limits, OriginId, PeerKind, PublisherCore, RelayConfig,
    Scope, SessionOptions, Timers, Timestamp,
};

use crate::common::*;
use crate::fixtures::*;
use crate::flush_results::check_flush_result;
use crate::grid::*;
use crate::publisher_exit::{FLUSH_TIMEOUT, check_flushed, flush_and_exit};
use crate::reception::*;

/// Returns a chain of `N` relays, its publisher and subscriber, and a track that has run for 3 s.
fn start_chain<const N: usize>(simulation: &mut Simulation) -> Result<([NodeId; N], [NodeId; 2], TrackId)> {
    let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
    let publisher = simulation.world.add_publisher("publisher", &relays[..1]);
    let subscriber = add_viewer(simulation, relays[N - 1], "/league");
    simulation.run_for(seconds(3))?;
    let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    Ok((relays, [publisher, subscriber], track))
}

/// How a relay beyond the origin's neighbour stops supplying its subscribers.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Link(Break),
    Crash,
    PowerLoss,
    Pause,
}

const FAULTS: [Fault; 5] =
    [Fault::Link(Break::Silent), Fault::Link(Break::Reset), Fault::Crash, Fault::PowerLoss, Fault::Pause];

impl Fault {
    fn inject(self, world: &mut World, ends: [NodeId; 2]) {
        match self {
            Self::Link(kind) => kind.inject(world, ends),
            Self::Pause => world.pause_node(ends[1]),
            Self::Crash => world.crash_node(ends[1]),
            Self::PowerLoss => world.power_off_node(ends[1]),
        }
    }

    fn repair(self, world: &mut World, ends: [NodeId; 2]) {
        match self {
            Self::Link(kind) => kind.repair(world, ends),
            Self::Pause => world.resume_node(ends[1]),
            Self::Crash | Self::PowerLoss => world.restart_node(ends[1]),
        }
    }
}

/// Requires a flush that starts at `end_second` of an outage to succeed exactly if the outage `is_short`.
fn check_outage(
    simulation: &mut Simulation,
    &(fault, relay_index, is_short, end_second, has_other_viewer): &(Fault, usize, bool, u64, bool),
) -> Result<()> {
    let (relays, [publisher, subscriber], track) = start_chain::<4>(simulation)?;
    if has_other_viewer {
        let edge = simulation.world.add_relay("other");
        simulation.world.add_link(edge, relays[0], LinkConfig::default());
        add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
    }
    let ends = [relays[relay_index - 1], relays[relay_index]];
    fault.inject(&mut simulation.world, ends);
    for second in 0..45 {
        if second == if is_short { 7 } else { 20 } {
            fault.repair(&mut simulation.world, ends);
        } else if second == end_second {
            simulation.end_track(track);
            simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
        }
        simulation.run_for(seconds(1))?;
    }
    let is_flushed = check_flushed(simulation).is_ok();
    let is_complete = Reception::new(simulation, subscriber, track)?.check_complete().is_ok();
    ensure!(
        (is_flushed, is_complete) == (is_short, is_short),
        "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
    );
    Ok(())
}

#[test]
fn outage_beyond_the_first_hop_fails_a_flush_exactly_if_it_loses_frames() {
    run_cases(iproduct!(FAULTS, [2, 3], [false, true], [1, 6, 25], [false]), check_outage);
}

#[test]
fn subscriber_that_returns_to_a_gap_fails_the_flush_of_a_track_that_others_receive() {
    run_cases(iproduct!(FAULTS, [1, 2, 3], [false, true], [25], [true]), check_outage);
}

// Bug 112 is open: the subscriber may have moved to the relay that still requests the track.
#[test]
#[should_panic(expected = "`is_flushed` is true, `is_complete` is false")]
fn subscriber_that_stays_cut_off_fails_the_flush_of_a_track_that_others_receive() {
    run_cases([(Fault::PowerLoss, 2, false, 1, true)], check_outage);
}

#[test]
fn outage_of_a_hub_counts_across_a_change_of_origin() {
    let cases = iproduct!([false, true], [Some(7), Some(18), None]);
    run_cases(cases, |simulation, &(is_drain, outage_seconds)| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::default());
        let [fallback, idle] = ["fallback", "idle"].map(|id| world.add_relay(id));
        for [first, second] in [[fallback, hub], [fallback, idle], [origin, idle]] {
            world.add_link(first, second, LinkConfig::default());
        }
        let publisher = world.add_publisher("publisher", &[origin, fallback][..=usize::from(is_drain)]);
        let subscriber = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.crash_node(hub);
        simulation.run_for(seconds(4))?;
        match is_drain {
            true => simulation.world.drain_relay(origin, seconds(2)),
            false => simulation.world.restart_node(origin),
        }
        if let Some(outage_seconds) = outage_seconds {
            simulation.run_for(seconds(outage_seconds - 4))?;
            simulation.world.restart_node(hub);
        }
        simulation.run_for(seconds(4))?;
        check_flush_result(simulation, [publisher, subscriber], track, outage_seconds == Some(7))
    });
}

#[test]
fn flush_lasts_until_a_distant_relay_has_a_large_frame() {
    // The transfer takes 9, 13 or 20 s.
    run_cases([4_500_000, 6_500_000, 10_000_000], |simulation, &byte_count| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let [hub, edge] = chain.get_ends(Hop::Transit);
        simulation.world.update_link(hub, edge, |link| link.bytes_per_second = Some(500_000));
        let pattern = TrackPattern { max_frame_count: 1, keyframe_bytes: byte_count, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.end_track(track);
        let is_flushed = flush_and_exit(simulation, chain.publisher).is_ok();
        simulation.world.crash_node(hub);
        simulation.run_for(RETENTION)?;
        let is_complete = Reception::new(simulation, chain.subscriber, track)?.check_complete().is_ok();
        let is_expected = byte_count < 10_000_000;
        ensure!(
            (is_flushed, is_complete) == (is_expected, is_expected),
            "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
        );
        Ok(())
    });
}

#[test]
fn groups_that_a_full_link_has_skipped_fail_a_flush_unless_it_is_that_of_the_subscriber() {
    run_cases([Hop::Origin, Hop::Transit, Hop::Subscriber], |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::with_frame_bytes(4_000));
        let [first, second] = chain.get_ends(hop);
        for (rate, duration) in [(Some(30_000), 25), (None, 5)] {
            simulation.world.update_link(first, second, |link| link.bytes_per_second = rate);
            simulation.run_for(seconds(duration))?;
        }
        simulation.end_track(track);
        let is_flushed = flush_and_exit(simulation, chain.publisher).is_ok();
        ensure!(!list_gaps(simulation, chain.subscriber).is_empty(), "the subscriber has no gap");
        ensure!(is_flushed == (hop == Hop::Subscriber), "`is_flushed` is {is_flushed}");
        Ok(())
    });
}

#[test]
fn break_of_a_subscriber_fails_no_flush() {
    run_cases(iproduct!(BREAKS, [false, true]), |simulation, &(kind, restarts_edge)| {
        let (relays, [publisher, subscriber], track) = start_chain::<3>(simulation)?;
        simulation.run_for(RETENTION)?;
        kind.inject(&mut simulation.world, [relays[2], subscriber]);
        simulation.run_for(seconds(20))?;
        if restarts_edge {
            simulation.world.restart_node(relays[2]);
        }
        kind.repair(&mut simulation.world, [relays[2], subscriber]);
        simulation.run_for(seconds(5))?;
        simulation.end_track(track);
        flush_and_exit(simulation, publisher)?;
        ensure!(!list_gaps(simulation, subscriber).is_empty(), "the subscriber has no gap");
        Ok(())
    });
}

#[test]
fn viewer_that_leaves_after_a_distant_failover_fails_no_flush() {
    run_cases(iproduct!(FAULTS, [0, 1, 2]), |simulation, &(fault, fallback_index)| {
        let relays: [NodeId; 4] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let publisher = simulation.world.add_publisher("publisher", &relays[..1]);
        let fallback = simulation.world.add_relay("fallback");
        simulation.world.add_link(fallback, relays[fallback_index], LinkConfig::default());
        let subscriber = simulation.world.add_subscriber("subscriber", &[relays[3], fallback]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        fault.inject(&mut simulation.world, [relays[2], relays[3]]);
        simulation.run_for(seconds(3))?;
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(seconds(20))?;
        simulation.end_track(track);
        flush_and_exit(simulation, publisher).map(drop)
    });
}

/// Returns a publisher, an origin with `cache_duration`, and an edge with `cache_bytes`.
fn add_cached_pair(world: &mut World, cache_duration: Duration, cache_bytes: usize) -> [NodeId; 3] {
    let build_config = |id: &str| RelayConfig::new(id.parse().unwrap());
    let timers = Timers::default().with_cache_duration(cache_duration);
    let origin = world.add_node(NodeConfig::Relay(RelayConfig { timers, ..build_config("origin") }));
    let limits = Limits::default().with_cache_bytes(cache_bytes);
    let edge = world.add_node(NodeConfig::Relay(RelayConfig { limits, ..build_config("edge") }));
    world.add_link(edge, origin, LinkConfig::default());
    [world.add_publisher("publisher", &[origin]), origin, edge]
}

/// Requires success although a subscriber rewinds by 30 s over a slow link, which is the origin's if `is_first_hop`.
fn assert_flush_beside_rewind(is_first_hop: bool) {
    let world = &mut World::new(1);
    let [publisher, origin, hub] = add_cached_pair(world, seconds(60), 1 << 30);
    let edge = world.add_relay("far");
    world.add_link(edge, hub, LinkConfig::default());
    world.update_link(hub, if is_first_hop { origin } else { edge }, |link| {
        link.bytes_per_second = Some(150_000)
    });
    let track = create_idle_tracks(world, publisher, "/league", 1)[0];
    for step in 0..400 {
        if step == 390 {
            let config = ClientConfig { rewind: seconds(30), ..ClientConfig::default() };
            let subscriber = world.add_node(NodeConfig::Subscriber(config));
            world.add_link(subscriber, edge, LinkConfig::default());
            request_interest(world, subscriber, &["/league"]);
        }
        world
            .update_publisher(publisher, |core, now| core.write_frame(now, track, true, &[0; 10_000]))
            .unwrap();
        world.run_for(millis(100));
    }
    world.update_publisher(publisher, |core, now| {
        core.end_all_tracks(now);
        core.request_flush(now)
    });
    world.run_for(RETENTION + seconds(1));
    let core = world.get_publisher(publisher);
    assert!(core.is_flushed() && !core.has_lost_records(), "the flush has not succeeded");
}

#[test]
fn rewind_over_a_slow_link_fails_no_flush() {
    assert_flush_beside_rewind(false);
}

// Bug 826 is open: an origin cannot tell a neighbour's rewind from its recovery.
#[test]
#[should_panic(expected = "the flush has not succeeded")]
fn rewind_over_a_slow_link_of_the_origin_fails_no_flush() {
    assert_flush_beside_rewind(true);
}

#[test]
fn slow_subscriber_of_an_edge_with_a_small_cache_fails_no_flush() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let [publisher, _, edge] = add_cached_pair(&mut simulation.world, Duration::ZERO, 1 << 20);
    let subscriber = add_viewer(simulation, edge, "/league");
    let pattern = TrackPattern { group_frames: 250, ..TrackPattern::with_frame_bytes(8_000) };
    let track = simulation.publish_track(publisher, CAMERA, pattern);
    simulation.run_for(seconds(6))?;
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    for (rate, duration) in [(Some(40_000), 35), (None, 5)] {
        simulation.world.update_link(edge, subscriber, |link| link.bytes_per_second = rate);
        simulation.run_for(seconds(duration))?;
    }
    simulation.end_track(track);
    ensure!(!list_gaps(simulation, subscriber).is_empty(), "the subscriber has no gap");
    flush_and_exit(simulation, publisher).map(drop)
}

#[test]
fn outage_of_an_edge_with_its_hub_fails_the_flush_of_a_track_that_others_receive() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let (relays, clients, track) = start_chain::<3>(simulation)?;
    let edge = simulation.world.add_relay("other");
    simulation.world.add_link(edge, relays[0], LinkConfig::default());
    add_viewer(simulation, edge, "/league");
    simulation.run_for(seconds(3))?;
    relays[1..].iter().for_each(|relay| simulation.world.crash_node(*relay));
    simulation.run_for(seconds(20))?;
    relays[1..].iter().for_each(|relay| simulation.world.restart_node(*relay));
    simulation.run_for(seconds(6))?;
    check_flush_result(simulation, clients, track, false)
}

// Bug 112 is open: the origin cannot tell the lost hub from one that has been removed.
#[test]
#[should_panic(expected = "`is_flushed` is true, `is_complete` is false")]
fn cut_that_precedes_a_track_fails_its_flush() {
    run_cases([seconds(20)], |simulation, &delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let idle = simulation.world.add_relay("idle");
        simulation.world.add_link(idle, chain.relays[0], LinkConfig::default());
        Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(delay)?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        check_flush_result(simulation, [chain.publisher, chain.subscriber], track, false)
    });
}

// Bug 826 is open: the viewer may be waiting for its relay.
#[test]
#[should_panic(expected = "the flush did not succeed")]
fn relay_that_stops_as_its_last_viewer_leaves_fails_no_flush() {
    run_cases([Fault::Crash], |simulation, fault| {
        let (relays, [publisher, subscriber], track) = start_chain::<3>(simulation)?;
        fault.inject(&mut simulation.world, [relays[1], relays[2]]);
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(seconds(3))?;
        simulation.end_track(track);
        flush_and_exit(simulation, publisher).map(drop)
    });
}

#[test]
fn outage_that_the_fallback_does_not_answer_is_a_loss() {
    let send = |core: &mut PublisherCore, now, session, message: SessionMessage| {
        let mut input = Vec::new();
        message.encode(&mut input);
        core.handle_input(now, session, &input);
    };
    let open_session = |core: &mut PublisherCore, now, origin| {
        let session =
            core.open_session(now, SessionOptions { is_dialler: true, ..SessionOptions::default() });
        let hello = Hello { origin: Some(OriginId(origin)), ..Hello::new(PeerKind::Relay, "relay") };
        send(core, now, session, SessionMessage::Hello(hello.into()));
        session
    };
    let mut now = Timestamp::ZERO;
    let core = &mut PublisherCore::new(now, ClientConfig::default(), 1);
    let (origin, track) = (open_session(core, now, 1), core.create_track(now, parse_path(CAMERA)).unwrap());
    let outage = Outage {
        prefix: parse_path(CAMERA),
        relay_id: "hub".into(),
        is_isolation: false,
        age: Some(Duration::ZERO),
    };
    send(core, now, origin, Query::new(0, Scope::ANY, QueryBody::Outage(outage)).into());
    core.close_session(now, origin, CloseReason::new(CloseCode::ConnectionLost, ""));
    let (fallback, mut output) = (open_session(core, now, 2), Vec::new());
    for _ in 0..200 {
        now = now + millis(100);
        core.write_frame(now, track, true, &[0; 100]).unwrap();
        core.handle_timeout(now);
        while core.poll_writable(now).is_some() {
            core.poll_output(now, fallback, &mut output, 1 << 20);
        }
        send(core, now, fallback, SessionMessage::Ack { bytes_read: output.len() as u64 });
    }
    assert!(core.has_lost_records());
}

/// Returns a chain's relays and clients. Another edge of its origin has a subscriber too, so no outage is reported.
fn start_chain_beside_viewer(simulation: &mut Simulation) -> Result<([NodeId; 4], [NodeId; 2], TrackId)> {
    let (relays, clients, track) = start_chain::<4>(simulation)?;
    let edge = simulation.world.add_relay("other");
    simulation.world.add_link(edge, relays[0], LinkConfig::default());
    add_viewer(simulation, edge, "/league");
    simulation.run_for(seconds(3))?;
    Ok((relays, clients, track))
}

#[test]
fn track_that_expires_in_an_outage_fails_a_later_flush_although_others_received_it() {
    let cases = iproduct!(FAULTS, [1, 2, 3], [false, true], [7, 25]);
    run_cases(cases, |simulation, &(fault, relay_index, is_clip, outage_seconds)| {
        let (relays, [publisher, subscriber], mut track) = start_chain_beside_viewer(simulation)?;
        if is_clip {
            simulation.end_track(track);
            simulation.run_for(seconds(1))?;
        }
        let ends = [relays[relay_index - 1], relays[relay_index]];
        fault.inject(&mut simulation.world, ends);
        simulation.run_for(seconds(1))?;
        if is_clip {
            track = simulation.publish_track(publisher, "/league/match-17/replay", TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(1))?;
        simulation.end_track(track);
        simulation.run_for(seconds(outage_seconds - 2))?;
        fault.repair(&mut simulation.world, ends);
        simulation.run_for(RETENTION)?;
        let is_flushed = flush_and_exit(simulation, publisher).is_ok();
        let is_complete = Reception::new(simulation, subscriber, track)?.check_complete().is_ok();
        ensure!(
            [is_flushed, is_complete] == [outage_seconds < 10; 2],
            "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
        );
        Ok(())
    });
}

/// The later outage loses nothing, but makes the subscriber get the tombstones again.
#[test]
fn track_that_expires_in_the_break_of_a_subscriber_fails_no_flush() {
    run_cases(iproduct!(FAULTS, [1, 3], [false, true]), |simulation, &(fault, relay_index, is_clip)| {
        let (relays, [publisher, subscriber], mut track) = start_chain_beside_viewer(simulation)?;
        Break::Silent.inject(&mut simulation.world, [relays[3], subscriber]);
        simulation.run_for(seconds(1))?;
        if is_clip {
            simulation.end_track(track);
            track = simulation.publish_track(publisher, "/league/match-17/replay", TrackPattern::VIDEO);
        }
        simulation.run_for(seconds(1))?;
        simulation.end_track(track);
        simulation.run_for(seconds(25))?;
        Break::Silent.repair(&mut simulation.world, [relays[3], subscriber]);
        simulation.run_for(RETENTION)?;
        let ends = [relays[relay_index - 1], relays[relay_index]];
        fault.inject(&mut simulation.world, ends);
        simulation.run_for(seconds(15))?;
        fault.repair(&mut simulation.world, ends);
        simulation.run_for(RETENTION)?;
        ensure!(Reception::new(simulation, subscriber, track)?.check_complete().is_err(), "nothing is lost");
        flush_and_exit(simulation, publisher).map(drop)
    });
}

/// No rule can give both runs the right result, so the rest of bug 112 has no fix.
#[test]
fn publisher_reads_the_same_bytes_whether_a_silent_edge_has_a_subscriber_or_has_stopped() -> Result<()> {
    let run_case = |has_subscriber: bool| -> Result<_> {
        let simulation = &mut Simulation::new(1);
        let (relays, [publisher, subscriber], track) = start_chain_beside_viewer(simulation)?;
        Break::Silent.inject(&mut simulation.world, [relays[2], relays[3]]);
        if !has_subscriber {
            [subscriber, relays[3]].into_iter().for_each(|node| simulation.world.power_off_node(node));
        }
        simulation.run_for(seconds(1))?;
        simulation.end_track(track);
        simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
        simulation.run_for(RETENTION - millis(1))?;
        Ok([publisher, relays[0], relays[1], relays[2]].map(|node| {
            let counters = simulation.world.get_metrics(node).counters;
            ["control_bytes_received", "payload_bytes_received"].map(|name| counters[name])
        }))
    };
    assert_eq!(run_case(true)?, run_case(false)?);
    Ok(())
}

// Bug 826 is open: its subscriber may or may not have fetched the rest elsewhere.
#[test]
#[should_panic(expected = "`is_flushed` is false, `is_complete` is true")]
fn edge_that_crashes_while_it_is_late_fails_no_flush_if_its_subscriber_recovers() {
    run_cases([millis(8_800)], |simulation, &crash_delay| {
        let [origin, hub, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge, hub]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.world.cut_link(hub, subscriber);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.update_link(hub, edge, |link| link.bytes_per_second = Some(500_000));
        let pattern = TrackPattern { max_frame_count: 1, keyframe_bytes: 6_500_000, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(publisher, CAMERA, pattern);
        simulation.end_track(track);
        simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
        simulation.run_for(crash_delay)?;
        simulation.world.crash_node(edge);
        simulation.world.heal_link(hub, subscriber);
        simulation.run_for(2 * RETENTION)?;
        let is_flushed = check_flushed(simulation).is_ok();
        let is_complete = Reception::new(simulation, subscriber, track)?.check_complete().is_ok();
        ensure!(is_flushed == is_complete, "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}");
        Ok(())
    });
}

/// Why the subscriber of an edge that was down returns over a link that has not seen that outage.
#[derive(Clone, Copy, Debug)]
enum Return {
    OtherHub,
    RestartedHub,
    Fallback,
    /// The edge runs for a second in the outage, without its subscriber.
    SecondOutage,
}

/// The second fault of `kind` occurs in the middle of the outage.
fn check_return(
    simulation: &mut Simulation,
    &(kind, fault, has_ended, outage_seconds): &(Return, Fault, bool, u64),
) -> Result<()> {
    let world = &mut simulation.world;
    let [other_edge, origin, transit, hub, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
    let fallback = world.add_relay("fallback");
    world.add_link(fallback, transit, LinkConfig::default());
    world.crash_node(fallback);
    world.add_link(edge, other_edge, LinkConfig::default());
    world.cut_link(edge, other_edge);
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge, fallback]);
    simulation.set_interest(subscriber, &["/league"]);
    add_viewer(simulation, transit, "/league");
    let second_edge = simulation.world.add_relay("second-edge");
    simulation.world.add_link(second_edge, hub, LinkConfig::default());
    add_viewer(simulation, second_edge, "/league");
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.run_for(seconds(8))?;
    let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(6))?;
    fault.inject(&mut simulation.world, [hub, edge]);
    simulation.run_for(seconds(1))?;
    if has_ended {
        simulation.end_track(track);
    }
    simulation.run_for(seconds(outage_seconds / 2 - 1))?;
    match kind {
        Return::OtherHub => {
            simulation.world.cut_link(hub, edge);
            simulation.world.heal_link(edge, other_edge);
        }
        Return::RestartedHub => simulation.world.restart_node(hub),
        Return::Fallback => {}
        Return::SecondOutage => {
            simulation.world.cut_link(edge, subscriber);
            simulation.world.restart_node(edge);
            simulation.run_for(seconds(1))?;
            simulation.world.crash_node(edge);
            simulation.world.heal_link(edge, subscriber);
        }
    }
    simulation.run_for(seconds(outage_seconds / 2 - 1))?;
    simulation.world.restart_node(if let Return::Fallback = kind { fallback } else { edge });
    simulation.run_for(RETENTION)?;
    if !has_ended {
        simulation.end_track(track);
    }
    let is_flushed = flush_and_exit(simulation, publisher).is_ok();
    let is_complete = Reception::new(simulation, subscriber, track)?.check_complete().is_ok();
    ensure!(
        [is_flushed, is_complete] == [outage_seconds < 10; 2],
        "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
    );
    Ok(())
}

#[test]
fn subscriber_that_returns_to_a_loss_on_another_path_fails_the_flush() {
    let kinds = [Return::OtherHub, Return::RestartedHub, Return::Fallback, Return::SecondOutage];
    run_cases(iproduct!(kinds, [Fault::Crash, Fault::PowerLoss], [false, true], [6, 24]), check_return);
}

// Bug 126 is open: the only relay that has seen the outage begin restarts before it can report it.
#[test]
#[should_panic(expected = "`is_flushed` is true, `is_complete` is false")]
fn outage_of_an_edge_fails_the_flush_although_its_hub_restarts_early_in_it() {
    run_cases([(Return::RestartedHub, Fault::Crash, false, 18)], check_return);
}

#[test]
fn break_of_a_subscriber_during_the_outage_of_another_edge_fails_no_flush() {
    run_cases(iproduct!(BREAKS, [5, 15]), |simulation, &(kind, delay_seconds)| {
        let (relays, [publisher, subscriber], track) = start_chain::<3>(simulation)?;
        let other_edge = simulation.world.add_relay("other");
        simulation.world.add_link(other_edge, relays[1], LinkConfig::default());
        let other_viewer = add_viewer(simulation, other_edge, "/league");
        add_viewer(simulation, relays[2], "/league");
        simulation.run_for(seconds(5))?;
        [other_edge, other_viewer].into_iter().for_each(|node| simulation.world.power_off_node(node));
        simulation.run_for(seconds(delay_seconds))?;
        kind.inject(&mut simulation.world, [relays[2], subscriber]);
        simulation.run_for(seconds(20))?;
        kind.repair(&mut simulation.world, [relays[2], subscriber]);
        simulation.run_for(seconds(5))?;
        simulation.end_track(track);
        ensure!(!list_gaps(simulation, subscriber).is_empty(), "the subscriber has no gap");
        flush_and_exit(simulation, publisher).map(drop)
    });
}

/// The first gap after the outage may be in a clip that its publisher releases before the report arrives.
#[test]
fn gap_fails_the_flush_although_its_track_has_just_been_released() {
    run_cases((0..2_000).step_by(50), |simulation, &phase_ms| {
        let (relays, [publisher, _], track) = start_chain_beside_viewer(simulation)?;
        let pattern = TrackPattern { group_frames: 5, ..TrackPattern::with_frame_bytes(100) };
        let clip = simulation.publish_track(publisher, "/league/clip", pattern);
        simulation.end_track(track);
        simulation.run_for(RETENTION + seconds(2))?;
        Break::Reset.inject(&mut simulation.world, [relays[2], relays[3]]);
        simulation.run_for(seconds(8))?;
        simulation.end_track(clip);
        simulation.run_for(millis(8_500 + phase_ms))?;
        Break::Reset.repair(&mut simulation.world, [relays[2], relays[3]]);
        simulation.run_for(RETENTION)?;
        ensure!(flush_and_exit(simulation, publisher).is_err(), "the flush has succeeded");
        Ok(())
    });
}

#[test]
fn clip_that_expires_in_the_isolation_of_an_edge_fails_the_flush_after_a_return_through_another_hub() {
    run_cases(iproduct!([Break::Silent, Break::Reset], [6, 18]), |simulation, &(kind, outage_seconds)| {
        let (relays, [publisher, subscriber], track) = start_chain_beside_viewer(simulation)?;
        let other_hub = simulation.world.add_relay("other-hub");
        simulation.world.add_link(other_hub, relays[1], LinkConfig::default());
        simulation.world.add_link(relays[3], other_hub, LinkConfig::default());
        simulation.world.cut_link(relays[3], other_hub);
        simulation.end_track(track);
        simulation.run_for(seconds(3))?;
        kind.inject(&mut simulation.world, [relays[2], relays[3]]);
        simulation.run_for(seconds(1))?;
        let clip = simulation.publish_track(publisher, "/league/match-17/replay", TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        simulation.end_track(clip);
        simulation.run_for(seconds(outage_seconds - 2))?;
        simulation.world.heal_link(relays[3], other_hub);
        simulation.run_for(RETENTION)?;
        let is_flushed = flush_and_exit(simulation, publisher).is_ok();
        let is_complete = Reception::new(simulation, subscriber, clip)?.check_complete().is_ok();
        ensure!(
            [is_flushed, is_complete] == [outage_seconds < 10; 2],
            "`is_flushed` is {is_flushed}, `is_complete` is {is_complete}"
        );
        Ok(())
    });
}

#[test]
fn subscriber_that_waits_for_its_drained_edge_fails_the_flush_exactly_if_it_loses_frames() {
    run_cases([6, 22], |simulation, &outage_seconds| {
        let (relays, clients, track) = start_chain_beside_viewer(simulation)?;
        simulation.world.drain_relay(relays[3], seconds(2));
        simulation.run_for(seconds(outage_seconds))?;
        simulation.world.restart_node(relays[3]);
        simulation.run_for(RETENTION)?;
        check_flush_result(simulation, clients, track, outage_seconds < 10)
    });
}
