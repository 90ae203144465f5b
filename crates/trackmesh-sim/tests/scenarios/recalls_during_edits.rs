//! Edits that never stop neither delay a recall nor count as a break (P4, D12).

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::{add_camera, check_gaps};
use crate::recalls::{CLIP, is_prefix_gap, publish_clip};

const CLIPS: &str = "/league/match-17/clips";

#[derive(Clone, Copy, Debug)]
enum Storm {
    /// It keeps [`CLIPS`], and alternates between this many cameras.
    Cameras(usize),
    /// It widens [`CLIPS`] to the match, and narrows it again.
    Nested,
    /// It keeps [`CLIPS`], and alternates between another match and a different camera of that match.
    NestedCameras,
}

const STORMS: [Storm; 4] = [Storm::Cameras(2), Storm::Cameras(7), Storm::Nested, Storm::NestedCameras];
/// The second is in phase with a relay's checks.
const EDIT_INTERVALS: [Duration; 3] = [millis(20), millis(50), millis(70)];

struct Mesh {
    relays: [NodeId; 4],
    publisher: NodeId,
    editor: NodeId,
    bystander: NodeId,
    storm: (Storm, Duration),
    edit_count: usize,
}

impl Mesh {
    /// The round trip between the origin and the edge is 200 ms.
    fn start(world: &mut World, storm: (Storm, Duration)) -> Self {
        let relays @ [origin, fallback, _, edge] = add_chain(world, LinkConfig::with_delay(millis(33)));
        let publisher = add_camera(world, &[origin, fallback], CAMERA);
        create_idle_tracks(world, publisher, "/league", 400);
        let [editor, bystander] = [(); 2].map(|()| {
            let subscriber = add_linked_subscriber(world, edge, LinkConfig::default(), None);
            request_interest(world, subscriber, &[CLIPS]);
            subscriber
        });
        world.run_for(seconds(3));
        Self { relays, publisher, editor, bystander, storm, edit_count: 0 }
    }

    fn run_edits(&mut self, world: &mut World, duration: Duration) {
        let ((storm, interval), deadline) = (self.storm, world.now() + duration);
        while world.now() < deadline {
            self.edit_count += 1;
            let format_camera = |count| format!("/league/match-1/cam-{}", self.edit_count % count);
            let prefixes = match (storm, self.edit_count % 2) {
                (Storm::Cameras(count), _) => vec![CLIPS.into(), format_camera(count)],
                (Storm::Nested, 0) => vec![CLIPS.into()],
                (Storm::Nested, _) => vec!["/league/match-17".into()],
                (Storm::NestedCameras, 0) => vec![CLIPS.into(), format_camera(7)],
                (Storm::NestedCameras, _) => vec![CLIPS.into(), "/league/match-1".into()],
            };
            request_interest(world, self.editor, &Vec::from_iter(prefixes.iter().map(String::as_str)));
            world.run_for(interval);
        }
    }
}

fn is_skipped_clip(event: &Event) -> bool {
    matches!(event, Event::TrackSkipped { track, .. } if track.as_str() == CLIP)
}

#[test]
fn clip_is_named_while_edits_continue() {
    run_cases(iproduct!(STORMS, EDIT_INTERVALS, 0..3), |simulation, &(storm, interval, cut_index)| {
        let world = &mut simulation.world;
        let mut mesh = Mesh::start(world, (storm, interval));
        let Mesh { relays: [_, fallback, hub, edge], publisher, editor, bystander, .. } = mesh;
        let ends = [[fallback, hub], [hub, edge], [edge, editor]][cut_index];
        Break::Silent.inject(world, ends);
        mesh.run_edits(world, seconds(2));
        publish_clip(world, publisher, CLIP);
        mesh.run_edits(world, seconds(20));
        Break::Silent.repair(world, ends);
        mesh.run_edits(world, RECOVERY_TIME);
        let observations = collect_observations(world, Duration::ZERO);
        let counts = [editor, bystander].map(|node| count_events(&observations, node, is_skipped_clip));
        ensure!(counts == [1, usize::from(ends[1] != editor)], "`counts` is {counts:?}");
        Ok(())
    });
}

/// The edits last for longer than `tombstone_duration`, or span the drain of the origin.
#[test]
fn continuous_edits_cause_no_gap() {
    run_cases(iproduct!(STORMS, [true, false]), |simulation, &(storm, has_drain)| {
        let world = &mut simulation.world;
        let mut mesh = Mesh::start(world, (storm, millis(70)));
        mesh.run_edits(world, seconds(if has_drain { 12 } else { 310 }));
        if has_drain {
            world.drain_relay(mesh.relays[0], seconds(15));
            mesh.run_edits(world, seconds(20));
        }
        check_gaps(world, &[(mesh.editor, false), (mesh.bystander, false)])
    });
}

/// The origin exits at each time between the repair of the break and the answer to the edge's recall.
#[test]
fn clip_has_a_notice_if_its_origin_drains_as_the_break_ends() {
    run_cases(iproduct!([true, false], (0..4_000).step_by(100)), |simulation, &(is_client_cut, lead_ms)| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
        publish_clip(world, publisher, CAMERA);
        world.run_for(seconds(5));
        let ends = [edge, if is_client_cut { subscriber } else { hub }];
        Break::Reset.inject(world, ends);
        publish_clip(world, publisher, CLIP);
        world.run_for(seconds(12));
        world.shut_down_node(publisher);
        world.run_for(seconds(12));
        Break::Reset.repair(world, ends);
        world.run_for(millis(lead_ms));
        world.drain_relay(origin, millis(1));
        let observations = collect_observations(world, seconds(70));
        let is_notice = |event: &Event| is_skipped_clip(event) || is_prefix_gap(event);
        ensure!(count_events(&observations, subscriber, is_notice) > 0, "the clip has no notice");
        Ok(())
    });
}
