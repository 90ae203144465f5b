//! Breaks of the only path, and publishers that leave.

use fastrand::Rng;

use super::common::*;
use crate::plan::{Edit, Fault, Format, Node, Plan, Seconds};

/// Cuts the only link for `duration`, starting between 2 and 2.5 s.
pub fn build_break(rng: &mut Rng, duration: Seconds, format: Format) -> Plan {
    let mut plan = create_chain(2);
    add_camera(&mut plan, &[0], 0.0..duration + 7.0, format);
    plan.add_subscriber(&[1], &["/league"]);
    let start = draw_seconds(rng, 2.0..2.5);
    plan.add_outage(start..start + duration, create_cut(0));
    plan
}

pub fn build_open_group(rng: &mut Rng) -> Plan {
    build_break(rng, 13.0, Format { frame_rate: 2.0, group_frames: 1000, ..VIDEO })
}

pub fn build_track_inside_break(rng: &mut Rng, duration: Seconds) -> Plan {
    let mut plan = build_break(rng, duration, VIDEO);
    plan.add_publication(0, "/league/clip", 3.0..5.0, VIDEO);
    plan
}

/// The origin restarts after the track has expired, so that no relay can name it.
pub fn build_origin_restart_inside_break(rng: &mut Rng) -> Plan {
    let mut plan = build_track_inside_break(rng, 17.0);
    plan.add_outage(17.5..18.0, Fault::Kill(Node::Relay(0)));
    plan
}

/// Moves the cut of a plan from [`build_break`] to the link of `client`.
pub fn move_break(mut plan: Plan, client: Node) -> Plan {
    let (client_link, _) = plan.list_links(client).next().expect("a client has a link");
    for (_, fault) in &mut plan.faults {
        if let Fault::Cut { link, .. } | Fault::Heal { link } = fault {
            *link = client_link;
        }
    }
    plan
}

pub fn build_edit_inside_break(rng: &mut Rng) -> Plan {
    let mut plan = build_break(rng, 5.0, VIDEO);
    plan.add_publication(0, "/cup/camera", 0.0..12.0, VIDEO);
    plan.add_edit(0, 2.6, Edit::from_prefixes(&["/league", "/cup"]));
    plan
}

/// A subscriber reads nothing for 30 s, while a clip of 1 s is published each second.
pub fn build_blocked_reader() -> Plan {
    let mut plan = create_chain(2);
    let publisher = add_camera(&mut plan, &[0], 0.0..35.0, create_format(8e6));
    add_clips(&mut plan, publisher, 0.0..31.0, 1.0);
    let subscriber = plan.add_subscriber(&[1], &["/league"]);
    plan.add_outage(0.5..30.5, Fault::StopReading { subscriber });
    plan
}

/// A publisher with a fallback sends one large frame and exits. Its origin is killed before the frame
/// can have crossed the origin's slow link.
pub fn build_origin_crash_after_finish() -> Plan {
    let mut plan = create_chain(3);
    plan.links[0].round_trip = 0.1;
    plan.links[0].bit_rate = Some(10e6);
    add_camera(&mut plan, &[0, 2], 1.0..1.01, Format { frame_bytes: 300_000, ..VIDEO });
    plan.add_subscriber(&[1], &["/league"]);
    plan.add_fault(1.15, Fault::Kill(Node::Relay(0)));
    plan
}

/// The publisher crashes while a subscriber's relay is cut off for 4.4 s. With `has_second_reader`,
/// another subscriber returns just before it from a pause of 16 s, and needs expired records.
pub fn build_publisher_crash_inside_break(has_second_reader: bool) -> Plan {
    let mut plan = create_chain(2);
    let start = if has_second_reader { 15.0 } else { 1.0 };
    let publisher = add_camera(&mut plan, &[0], 0.0..start + 6.0, VIDEO);
    plan.add_subscriber(&[1], &["/league"]);
    plan.add_outage(start..start + 4.4, create_cut(0));
    plan.add_fault(start + 1.5, Fault::Kill(Node::Publisher(publisher)));
    if has_second_reader {
        let subscriber = plan.add_subscriber(&[0], &["/league"]);
        plan.add_outage(1.0..17.0, Fault::Pause(Node::Subscriber(subscriber)));
    }
    plan
}
