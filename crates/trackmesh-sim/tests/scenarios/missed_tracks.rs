//! Tracks that begin and expire while a subscriber cannot receive them (P4).

use std::time::Duration;

use trackmesh_proto::Event;
use trackmesh_sim::scenario::Fault;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// One shares the claim of [`CAMERA`], and one needs its own.
const CLIPS: [&str; 2] = ["/league/match-17/clips/goal", "/league/match-18/clips/goal"];
const HOPS_AFTER_ORIGIN: [Hop; 3] = [Hop::Origin, Hop::Transit, Hop::Subscriber];
const PATTERN: TrackPattern =
    TrackPattern { frame_interval: millis(200), group_frames: 5, ..TrackPattern::VIDEO };
/// The age of the break when [`MissedClip::start`] returns. The clip has expired by then.
const EXPIRY_TIME: Duration = seconds(15);

/// A track of 2 s that was published inside a break.
struct MissedClip {
    chain: Chain,
    clip: TrackId,
    failure: (Hop, Break),
}

impl MissedClip {
    fn start(
        simulation: &mut Simulation,
        failure @ (hop, kind): (Hop, Break),
        path: &str,
        has_camera: bool,
    ) -> Result<Self> {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        if has_camera {
            simulation.publish_track(chain.publisher, CAMERA, PATTERN);
        }
        simulation.run_for(seconds(2))?;
        kind.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(1))?;
        let clip = simulation.publish_track(chain.publisher, path, PATTERN);
        simulation.run_for(seconds(2))?;
        simulation.end_track(clip);
        simulation.run_for(EXPIRY_TIME - seconds(3))?;
        Ok(Self { chain, clip, failure })
    }

    /// Repairs the link once the break has lasted `duration`, and lets the mesh recover.
    fn end_break(&self, simulation: &mut Simulation, duration: Duration) -> Result<()> {
        simulation.run_for(duration - EXPIRY_TIME)?;
        self.failure.1.repair(&mut simulation.world, self.chain.get_ends(self.failure.0));
        Ok(simulation.run_for(RECOVERY_TIME)?)
    }

    fn has_prefix_gap(&self, simulation: &Simulation) -> bool {
        let path = parse_path(&simulation.oracle.history.get_publication(self.clip).path);
        iter_events(simulation, self.chain.subscriber)
            .any(|event| matches!(event, Event::PrefixGap { prefix, .. } if prefix.contains(&path)))
    }

    fn check_named_or_in_prefix_gap(&self, simulation: &Simulation) -> Result<()> {
        if self.has_prefix_gap(simulation) {
            return Ok(());
        }
        check_named(simulation, self.chain.subscriber, self.clip).context("no `PrefixGap` covers the clip")
    }
}

fn check_named(simulation: &Simulation, subscriber: NodeId, clip: TrackId) -> Result<()> {
    let reception = Reception::new(simulation, subscriber, clip)?;
    reception.check_last_transition(&["skipped", "finished", "lost"])?;
    reception.check_losses_reported()
}

fn run_breaks(hops: &[Hop]) {
    let cases = iproduct!(
        iproduct!(hops.iter().copied(), BREAKS),
        CLIPS,
        [true, false],
        [17, 45, 90, 290].map(seconds)
    );
    run_cases(cases, |simulation, &(failure, path, has_camera, duration)| {
        let missed = MissedClip::start(simulation, failure, path, has_camera)?;
        missed.end_break(simulation, duration)?;
        ensure!(duration > seconds(60) || !missed.has_prefix_gap(simulation), "a needless `PrefixGap`");
        check_named(simulation, missed.chain.subscriber, missed.clip)
    });
}

#[test]
fn track_that_expires_in_a_break_is_named() {
    run_breaks(&HOPS_AFTER_ORIGIN);
}

#[test]
fn track_that_expires_before_its_publisher_reconnects_is_named() {
    run_breaks(&[Hop::Publisher]);
}

#[test]
fn expired_track_is_named_after_its_publisher_or_a_later_relay_restarts() {
    let cases = iproduct!(
        iproduct!(HOPS_AFTER_ORIGIN, BREAKS),
        CLIPS,
        [Hop::Publisher, Hop::Transit, Hop::Subscriber]
    );
    run_cases(cases, |simulation, &(failure, path, restarted_hop)| {
        let missed = MissedClip::start(simulation, failure, path, true)?;
        simulation.world.restart_node(missed.chain.get_ends(restarted_hop)[0]);
        missed.end_break(simulation, seconds(17))?;
        check_named(simulation, missed.chain.subscriber, missed.clip)
    });
}

#[test]
fn prefix_gap_covers_a_track_whose_tombstone_has_expired() {
    run_cases(
        iproduct!(iproduct!(HOPS, BREAKS), CLIPS, [true, false]),
        |simulation, &(failure, path, has_camera)| {
            let missed = MissedClip::start(simulation, failure, path, has_camera)?;
            missed.end_break(simulation, seconds(400))?;
            missed.check_named_or_in_prefix_gap(simulation)
        },
    );
}

#[test]
fn prefix_gap_covers_a_track_whose_origin_crashes_in_the_break() {
    let cases = iproduct!(iproduct!(HOPS_AFTER_ORIGIN, BREAKS), CLIPS, [true, false], [17, 90].map(seconds));
    run_cases(cases, |simulation, &(failure, path, is_restarted, duration)| {
        let missed = MissedClip::start(simulation, failure, path, true)?;
        let inject_fault = if is_restarted { World::restart_node } else { World::crash_node };
        inject_fault(&mut simulation.world, missed.chain.relays[0]);
        missed.end_break(simulation, duration)?;
        // An unreachable origin is forgotten after this time.
        simulation.run_for(seconds(60))?;
        missed.check_named_or_in_prefix_gap(simulation)
    });
}

#[test]
fn every_clip_is_named_to_a_subscriber_that_stops_reading() {
    let cases = iproduct!([false, true], [1, 31], [200, 40_000], [false, true]);
    run_cases(cases, |simulation, &(is_paused, path_count, frame_bytes, has_new_sources)| {
        let Chain { publisher, relays, subscriber } =
            Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        simulation.publish_track(publisher, CAMERA, TrackPattern { frame_bytes, ..PATTERN });
        simulation.run_for(seconds(1))?;

        let fault = if is_paused { Fault::Pause(subscriber) } else { Fault::SlowReader(subscriber, 0) };
        fault.inject(&mut simulation.world, seconds(30));
        let mut clips = Vec::new();
        for index in 0..31 {
            if index == 30 {
                fault.repair(&mut simulation.world);
            }
            let path = format!("/league/match-17/clips/{}", index % path_count);
            let source = match has_new_sources {
                true => simulation.world.add_publisher(&format!("source-{index}"), &relays[..1]),
                false => publisher,
            };
            clips.push(simulation.publish_track(source, &path, PATTERN));
            simulation.run_for(seconds(1))?;
            simulation.end_track(clips[index]);
        }
        simulation.run_for(RETENTION)?;
        finish_tracks(simulation)?;

        clips.iter().try_for_each(|clip| check_named(simulation, subscriber, *clip))?;
        clips[22..]
            .iter()
            .try_for_each(|clip| Reception::new(simulation, subscriber, *clip)?.check_complete())
    });
}

#[test]
fn imported_tombstone_reaches_a_relay_behind_a_full_outbox() {
    run_cases([0, 30], |simulation, &denied_count| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::default());
        let isolated = world.add_relay("isolated");
        let config = trackmesh_proto::RelayConfig {
            denied_prefixes: parse_prefixes(&["/league/denied"]).into(),
            ..trackmesh_proto::RelayConfig::new(world.get_name(origin).parse()?)
        };
        world.update_relay(origin, |core, now| core.update_config(now, config));
        let (publisher, other) =
            (world.add_publisher("publisher", &[isolated, origin]), world.add_publisher("other", &[origin]));
        world.cut_link(publisher, origin);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
        // The origin already claims both paths, so no new claim causes a recall.
        create_idle_tracks(world, other, "/league/denied", 1);
        for node in [other, publisher] {
            world.update_publisher(node, |core, now| {
                let track = core.create_track(now, parse_path(CLIPS[0]))?;
                core.write_frame(now, track, true, b"frame")?;
                core.end_track(now, track)
            })?;
        }
        collect_observations(world, seconds(25));
        world.update_link(hub, edge, |link| link.bytes_per_second = Some(50_000));
        // Their `DENY` messages fill the hub's outbox.
        for step in 0..1_000 {
            create_idle_tracks(world, other, &format!("/league/denied/{step}"), denied_count);
            if step == 500 {
                world.crash_node(isolated);
                world.heal_link(publisher, origin);
            }
            world.run_for(millis(5));
        }

        let observations = collect_observations(world, seconds(60));
        let is_notice = |event: &Event| matches!(event, Event::TrackSkipped { .. });
        ensure!(count_events(&observations, subscriber, is_notice) == 1);
        Ok(())
    });
}
