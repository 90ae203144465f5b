//! A clip that a fault hides is named, or covered by a `PrefixGap`, during an edit storm that never stops (P4, D12).

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::add_camera;
use crate::recalls::{CLIP, is_prefix_gap, publish_clip};

const CLIPS: &str = "/league/match-17/clips";
/// The brief's 50 edits per second.
const EDIT_INTERVAL: Duration = millis(20);

/// What each edit requests. [`CLIP`] always stays covered.
#[derive(Clone, Copy, Debug)]
enum Storm {
    /// A prefix that no earlier edit had.
    NewPrefixes,
    /// The next of ten matches, each with 100 tracks.
    Matches,
    /// The next of the clip's ancestors, so that no member of the set lasts.
    Ancestors,
    /// A camera of the other origin, in every second edit.
    OtherOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    OriginCut,
    EdgeCut,
    SubscriberCut,
    HubCrash,
    EdgeCrash,
    EdgePause,
    /// The origin stays cut off, and its publisher then moves to the other origin.
    PublisherMove,
    /// The edge stays cut off, and the subscribers then reach the other edge.
    SubscriberMove,
    /// The origin is cut off, and then restarts without its publisher.
    OriginCrash,
}

struct Editors {
    /// They are half a cycle apart, so that their widening and narrowing edits cross.
    nodes: [NodeId; 2],
    storm: Storm,
    edit_count: usize,
}

impl Editors {
    fn list_prefixes(&self, index: usize) -> Vec<String> {
        match self.storm {
            Storm::NewPrefixes => vec![CLIPS.into(), format!("/league/match-{}", 100 + index)],
            Storm::Matches => vec![CLIPS.into(), format!("/league/match-{}", index % 10)],
            Storm::Ancestors => vec![[CLIP, CLIPS, "/league/match-17", "/league", CLIPS][index % 5].into()],
            Storm::OtherOrigin => [CLIPS, "/cup"][..1 + index % 2].iter().map(ToString::to_string).collect(),
        }
    }

    fn run_edits(&mut self, world: &mut World, duration: Duration) {
        let deadline = world.now() + duration;
        while world.now() < deadline {
            self.edit_count += 1;
            for (offset, node) in self.nodes.into_iter().enumerate() {
                let prefixes = self.list_prefixes(self.edit_count + 3 * offset);
                request_interest(world, node, &Vec::from_iter(prefixes.iter().map(String::as_str)));
            }
            world.run_for(EDIT_INTERVAL);
        }
    }
}

fn check_notices(simulation: &mut Simulation, &(storm, fault): &(Storm, Fault)) -> Result<()> {
    let (world, link) = (&mut simulation.world, LinkConfig::with_delay(millis(33)));
    let [origin, hub, edge] = add_chain(world, link);
    let [other_origin, other_edge] = ["other-origin", "other-edge"].map(|id| world.add_relay(id));
    [other_origin, other_edge].into_iter().for_each(|relay| world.add_link(relay, hub, link));
    let publisher = add_camera(world, &[origin, other_origin], CAMERA);
    create_idle_tracks(world, publisher, "/league", 1_000);
    add_camera(world, &[other_origin], "/cup/cam-1");
    let subscribers @ [first_editor, second_editor, _] =
        ["first", "second", "bystander"].map(|name| world.add_subscriber(name, &[edge, other_edge]));
    subscribers.into_iter().for_each(|subscriber| request_interest(world, subscriber, &[CLIPS]));
    let mut editors = Editors { nodes: [first_editor, second_editor], storm, edit_count: 0 };
    editors.run_edits(world, seconds(4));

    let mut fallback_links = Vec::from_iter(subscribers.map(|subscriber| [subscriber, other_edge]));
    fallback_links.push([publisher, other_origin]);
    fallback_links.iter().for_each(|ends| Break::Reset.inject(world, *ends));
    let cut_links = match fault {
        Fault::OriginCut | Fault::PublisherMove | Fault::OriginCrash => vec![[origin, hub]],
        Fault::EdgeCut | Fault::SubscriberMove => vec![[hub, edge]],
        Fault::SubscriberCut => subscribers.map(|subscriber| [edge, subscriber]).into(),
        Fault::HubCrash | Fault::EdgeCrash | Fault::EdgePause => Vec::new(),
    };
    cut_links.iter().for_each(|ends| Break::Silent.inject(world, *ends));
    match fault {
        Fault::HubCrash => world.crash_node(hub),
        Fault::EdgeCrash => world.crash_node(edge),
        Fault::EdgePause => world.pause_node(edge),
        _ => {}
    }
    editors.run_edits(world, seconds(2));
    publish_clip(world, publisher, CLIP);
    editors.run_edits(world, seconds(25));
    match fault {
        Fault::HubCrash => world.restart_node(hub),
        Fault::EdgeCrash => world.restart_node(edge),
        Fault::EdgePause => world.resume_node(edge),
        Fault::PublisherMove => Break::Reset.repair(world, [publisher, other_origin]),
        Fault::SubscriberMove => {
            fallback_links[..3].iter().for_each(|ends| Break::Reset.repair(world, *ends))
        }
        Fault::OriginCrash => {
            world.crash_node(publisher);
            world.restart_node(origin);
        }
        _ => {}
    }
    if !matches!(fault, Fault::PublisherMove | Fault::SubscriberMove) {
        cut_links.iter().for_each(|ends| Break::Silent.repair(world, *ends));
    }
    editors.run_edits(world, RETENTION);

    let observations = collect_observations(world, Duration::ZERO);
    let is_skip: fn(&Event) -> bool =
        |event| matches!(event, Event::TrackSkipped { track, .. } if track.as_str() == CLIP);
    let covers_clip: fn(&Event) -> bool =
        |event| matches!(event, Event::PrefixGap { prefix, .. } if CLIP.starts_with(prefix.as_str()));
    let [skip_counts, covering_counts, gap_counts] = [is_skip, covers_clip, is_prefix_gap]
        .map(|is_match| subscribers.map(|subscriber| count_events(&observations, subscriber, is_match)));
    let is_expected = match fault {
        Fault::OriginCrash => !covering_counts.contains(&0),
        // A restarted edge knows nothing of the origins that were lost before its start.
        Fault::EdgeCrash => skip_counts == [1; 3],
        _ => skip_counts == [1; 3] && gap_counts == [0; 3],
    };
    ensure!(
        is_expected,
        "`skip_counts` is {skip_counts:?}, and `gap_counts` is {gap_counts:?} with {covering_counts:?} for the clip"
    );
    Ok(())
}

#[test]
fn hidden_clip_has_a_notice_during_an_edit_storm() {
    use Fault::*;
    let storms = [Storm::NewPrefixes, Storm::Matches, Storm::Ancestors, Storm::OtherOrigin];
    let faults = [
        OriginCut,
        EdgeCut,
        SubscriberCut,
        HubCrash,
        EdgeCrash,
        EdgePause,
        PublisherMove,
        SubscriberMove,
        OriginCrash,
    ];
    run_cases(iproduct!(storms, faults), check_notices);
}
