//! What a link carries when no path has room: priorities, small tracks and `max_lag` (D11, L7).

use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Event, Timestamp};

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const AUDIO: &str = "/league/audio";
const VIDEO: &str = "/league/video";
const LINK_RATE: usize = 5_000;
/// Buffers that have filled before the send window applies take this long to drain.
const DRAIN_TIME: Duration = seconds(4);

/// A publisher, three relays and a subscriber in a row, with 14 Mbit/s of audio, video and thumbnails.
struct OverloadedChain {
    nodes: [NodeId; 5],
    audio: TrackId,
    start: Timestamp,
}

impl OverloadedChain {
    /// Limits the link after node `slow_index` to [`LINK_RATE`].
    fn start(
        simulation: &mut Simulation,
        (slow_index, buffer_bytes): (usize, usize),
        audio_priority: u8,
        max_lag: Option<Duration>,
    ) -> Result<Self> {
        let (world, link) = (&mut simulation.world, build_link(10, buffer_bytes));
        let relays: [NodeId; 3] = add_chain(world, link);
        let publisher = world.add_publisher("encoder", &[]);
        world.add_link(publisher, relays[0], link);
        let nodes = [
            publisher,
            relays[0],
            relays[1],
            relays[2],
            add_linked_subscriber(world, relays[2], link, max_lag),
        ];
        simulation.set_interest(nodes[4], &["/league"]);
        simulation.run_for(seconds(3))?;
        let build_pattern = |rate| Encoding::Constant.build_pattern(rate);
        let audio = simulation.publish_track(
            publisher,
            AUDIO,
            TrackPattern { priority: audio_priority, ..build_pattern(192) },
        );
        simulation.publish_track(publisher, VIDEO, build_pattern(5_000));
        for index in 0..30 {
            simulation.publish_track(publisher, &format!("/league/thumbnail-{index}"), build_pattern(300));
        }
        simulation.oracle.conditions.allows_loss = true;
        limit_link(simulation, [nodes[slow_index], nodes[slow_index + 1]], Some(LINK_RATE));
        Ok(Self { nodes, audio, start: simulation.world.now() })
    }

    fn check_audio_is_whole(&self, simulation: &Simulation) -> Result<()> {
        let written_count = simulation.oracle.history.get_publication(self.audio).frames.len();
        ensure!(
            list_gaps(simulation, self.nodes[4]).iter().all(|gap| gap.track.as_str() != AUDIO),
            "audio has a gap"
        );
        check_at_most(
            "audio frames in flight",
            written_count - list_delays(simulation, self.nodes[4], self.audio).len(),
            25,
        )?;
        Ok(())
    }
}

fn count_payload_bytes(simulation: &Simulation, subscriber: NodeId) -> usize {
    iter_events(simulation, subscriber)
        .map(|event| if let Event::Frame(frame) = event { frame.payload.len() } else { 0 })
        .sum()
}

#[test]
fn audio_is_on_time_and_whole_by_its_priority_or_its_size() {
    let results = run_cases(
        iproduct!(iproduct!(0..4, BUFFER_SIZES), [200, DEFAULT_PRIORITY]),
        |simulation, &(link, priority)| {
            let chain = OverloadedChain::start(simulation, link, priority, None)?;
            simulation.run_for(seconds(40))?;
            chain.check_audio_is_whole(simulation)?;
            let utilisation =
                count_payload_bytes(simulation, chain.nodes[4]) as f64 / (40 * 125 * LINK_RATE) as f64;
            check_at_most("unused part of the link", 1.0 - utilisation, 0.03)?;
            let lags = [chain.start, chain.start + DRAIN_TIME]
                .map(|start| measure_lag(simulation, AUDIO, start..Timestamp::MAX));
            Ok((lags[0], check_at_most("audio lag", lags[1], MAX_SETTLED_LAG)?))
        },
    );
    print_maximum("initial audio lag", results.iter().map(|result| result.0));
    print_maximum("audio lag", results.iter().map(|result| result.1));
}

#[test]
fn every_starved_track_gets_a_frame_or_a_notice_within_retention() {
    let results = run_cases(iproduct!(0..4, BUFFER_SIZES), |simulation, &link| {
        let chain = OverloadedChain::start(simulation, link, 200, None)?;
        let pattern = Encoding::Constant.build_pattern(4_000);
        simulation.publish_track(chain.nodes[0], "/league/main", TrackPattern { priority: 150, ..pattern });
        simulation.run_for(seconds(40))?;
        check_at_most(
            "lag",
            measure_lag(simulation, "/league/main", chain.start + seconds(20)..Timestamp::MAX),
            MAX_SETTLED_LAG,
        )?;
        let events = simulation.observations.iter().filter_map(|(time, _, observation)| match observation {
            Observation::Subscriber(Event::Frame(frame)) => Some((frame.epoch, *time)),
            Observation::Subscriber(Event::Gap(gap)) => Some((gap.epoch, *time)),
            _ => None,
        });
        let times = events.into_group_map();
        ensure!(times.len() == 33, "{} tracks have an event", times.len());
        let pairs = times
            .into_values()
            .flat_map(|times| times.into_iter().chain([simulation.world.now()]).tuple_windows());
        check_at_most(
            "silence",
            pairs.map(|(first, second)| second.duration_since(first)).max(),
            Some(seconds(12)),
        )
    });
    print_maximum("silence", results);
}

#[test]
fn markers_and_route_changes_overtake_the_backlog() {
    run_cases(iproduct!(0..4, BUFFER_SIZES), |simulation, &link| {
        let chain = OverloadedChain::start(simulation, link, 200, None)?;
        simulation.run_for(seconds(15))?;
        let score = simulation.publish_track(
            chain.nodes[0],
            "/cup/score",
            TrackPattern { priority: 0, ..TrackPattern::VIDEO },
        );
        simulation.set_interest(chain.nodes[4], &["/league", "/cup"]);
        simulation.run_for(millis(480))?;
        let marker_count = iter_events(simulation, chain.nodes[4])
            .filter(|event| matches!(event, Event::EditApplied { .. }))
            .count();
        ensure!(marker_count == 2, "{marker_count} edits are applied");
        ensure!(
            list_transitions(simulation, chain.nodes[4], score) == ["started at 0"],
            "the new track has not started"
        );
        Ok(())
    });
}

#[test]
fn subscriber_stays_within_max_lag_and_one_group_behind_any_link() {
    let results = run_cases(
        iproduct!(iproduct!(1..4, BUFFER_SIZES), [250, 500, 2_000]),
        |simulation, &(link, max_lag_ms)| {
            let chain = OverloadedChain::start(simulation, link, DEFAULT_PRIORITY, Some(millis(max_lag_ms)))?;
            simulation.run_for(seconds(30))?;
            // Large buffers delay every track until the send window applies.
            if link.1 == BUFFER_SIZES[0] {
                chain.check_audio_is_whole(simulation)?;
            }
            let lag = measure_lag(simulation, "/", chain.start + DRAIN_TIME..Timestamp::MAX);
            check_at_most("lag beyond `max_lag`", lag.saturating_sub(millis(max_lag_ms)), seconds(1))
        },
    );
    print_maximum("lag beyond `max_lag`", results);
}

/// The overload is short enough for every group to arrive late.
#[test]
fn max_lag_of_one_subscriber_takes_no_group_from_another() {
    run_cases(
        iproduct!(iproduct!(1..3, BUFFER_SIZES), [2, 3], [0, 2_000]),
        |simulation, &(link, relay_index, join_ms)| {
            let chain = OverloadedChain::start(simulation, link, DEFAULT_PRIORITY, Some(millis(500)))?;
            simulation.run_for(millis(join_ms))?;
            let recorder = crate::fixtures::add_viewer(simulation, chain.nodes[relay_index], "/league");
            simulation.run_for(seconds(6))?;
            limit_link(simulation, [chain.nodes[link.0], chain.nodes[link.0 + 1]], None);
            simulation.run_for(seconds(3))?;
            let start = simulation.world.now();
            simulation.run_for(seconds(3))?;
            let gaps = list_gaps(simulation, recorder);
            ensure!(gaps.is_empty(), "the recorder has {} gaps, from {:?}", gaps.len(), gaps[0]);
            check_settled(simulation, start)
        },
    );
}

/// A reader whose lag restarted would send late groups, and fetch those that have expired meanwhile (P6).
#[test]
fn lag_continues_when_a_track_ends_or_stalls() {
    run_cases(iproduct!([None, Some(seconds(2))], [true, false]), |simulation, &(max_lag, ends_tracks)| {
        let chain = OverloadedChain::start(simulation, (1, BUFFER_SIZES[0]), DEFAULT_PRIORITY, max_lag)?;
        let [publisher, origin, ..] = chain.nodes;
        simulation.run_for(seconds(16))?;
        let start = simulation.world.now();
        simulation.run_for(seconds(2))?;
        simulation.stop_writing(publisher, ends_tracks);
        simulation.run_for(seconds(12))?;
        let count_fetches = |node| simulation.world.get_metrics(node).counters["fetches_sent"];
        check_at_most("fetches of the origin", count_fetches(origin), 0)?;
        let lag = max_lag.map(|_| measure_lag(simulation, VIDEO, start..Timestamp::MAX));
        check_at_most("lag", lag, max_lag.map(|max_lag| max_lag + seconds(1)))
    });
}
