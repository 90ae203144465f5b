//! A subscriber with `max_lag` behind a link on which one packet takes longer than a heartbeat (D11, L7).

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

const MAX_LAG: Duration = seconds(2);
/// The overloaded link carries one frame a second.
const FRAME_BYTES: usize = 3_000;
const PATTERN: TrackPattern = TrackPattern {
    frame_interval: millis(100),
    group_frames: 1,
    ..TrackPattern::with_frame_bytes(FRAME_BYTES)
};

struct Overload {
    subscriber: NodeId,
    track: TrackId,
    /// That of the last frame before the link's recovery.
    last_delay: Duration,
}

/// Overloads the subscriber's link for `duration`, and lets it recover.
fn run_overload(
    simulation: &mut Simulation,
    send_buffer_bytes: usize,
    duration: Duration,
) -> Result<Overload> {
    let relay = simulation.world.add_relay("relay");
    let publisher = Encoder::DEFAULT.add_publisher(&mut simulation.world, "publisher", relay);
    let link = LinkConfig { send_buffer_bytes, ..LinkConfig::default() };
    let subscriber = add_linked_subscriber(&mut simulation.world, relay, link, Some(MAX_LAG));
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(3))?;
    let track = simulation.publish_track(publisher, CAMERA, PATTERN);
    simulation.run_for(seconds(1))?;
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.update_link(relay, subscriber, |link| link.bytes_per_second = Some(FRAME_BYTES as u64));
    simulation.run_for(duration)?;
    let last_delay = list_delays(simulation, subscriber, track).pop().context("no frame was delivered")?;
    simulation.world.update_link(relay, subscriber, |link| link.bytes_per_second = None);
    simulation.run_for(RECOVERY_TIME)?;
    Ok(Overload { subscriber, track, last_delay })
}

/// The smallest send window, 8 KiB, and one frame take 3.7 s on this link.
#[test]
fn send_window_bounds_the_lag_on_a_very_slow_link() -> Result<()> {
    let delay = run_overload(&mut Simulation::new(1), 64 << 10, seconds(30))?.last_delay;
    check_at_most("the last frame's delay", delay, seconds(4)).map(drop)
}

#[test]
fn recovery_of_a_very_slow_link_causes_no_needless_gap() {
    let durations_ms = (500..8_000).step_by(70).chain((20_000..21_000).step_by(70));
    run_cases(
        iproduct!([1, 4 << 10, 64 << 10], durations_ms),
        |simulation, &(send_buffer_bytes, duration_ms)| {
            run_overload(simulation, send_buffer_bytes, millis(duration_ms))
        },
    );
}

#[test]
fn oracle_refuses_a_skip_once_the_subscriber_has_caught_up() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let Overload { subscriber, track, .. } = run_overload(simulation, 4 << 10, seconds(6))?;
    simulation.set_track_frozen(track, true);
    simulation.run_for(millis(100))?;
    let last_frame = iter_events(simulation, subscriber).last();
    let Some(Event::Frame(frame)) = last_frame else {
        anyhow::bail!("the last event is {last_frame:?}, expected a frame")
    };
    let mut gap = list_gaps(simulation, subscriber).pop().context("the overload caused no gap")?.clone();
    (gap.first_group, gap.last_group) = (frame.group + 1, frame.group + 1);
    simulation.write_frame(track, true, FRAME_BYTES);
    let observation = Observation::Subscriber(Event::Gap(gap));
    let result = simulation.oracle.check_observation(&simulation.world, subscriber, &observation);
    crate::oracle_checks::check_violation(result, "needless gap")
}

#[test]
fn slow_application_skips_what_waits_in_the_socket() {
    run_cases([()], |simulation, ()| {
        let relay = simulation.world.add_relay("relay");
        let publisher = Encoder::DEFAULT.add_publisher(&mut simulation.world, "publisher", relay);
        let subscriber =
            add_linked_subscriber(&mut simulation.world, relay, LinkConfig::default(), Some(millis(500)));
        simulation.set_interest(subscriber, &["/league"]);
        let track = simulation.publish_track(
            publisher,
            CAMERA,
            TrackPattern { group_frames: 5, ..TrackPattern::VIDEO },
        );
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.set_read_rate(subscriber, Some(0));
        simulation.run_for(millis(1_800))?;
        simulation.world.set_read_rate(subscriber, None);
        let frame_count = count_frames(simulation, subscriber);
        simulation.run_for(seconds(1))?;
        let max_delay = list_delays(simulation, subscriber, track).into_iter().skip(frame_count + 15).max();
        check_at_most(
            "delay after the first 600 ms of the backlog",
            max_delay.context("no frame")?,
            millis(700),
        )?;
        finish_tracks(simulation)
    });
}
