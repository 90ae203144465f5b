//! Divides the time of one join among the relays and links of its path.

use std::ops::Range;

use super::{JoinHop, JoinRequest, ThreadLoad};

/// Bounds a path whose hops refer to each other, as those of restarted relays could.
const MAX_HOP_COUNT: usize = 16;
/// The clocks of two relays may differ by this much, in microseconds.
const MAX_CLOCK_OFFSET_US: i64 = 1_000_000;

/// What a join waits for at one relay.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum StageKind {
    /// The edit is on its way to the relay: in the sender's write, the socket buffers, or waiting for the relay's thread.
    ReadEdit,
    /// The relay has the edit, and has not yet asked an upstream.
    SendRequest,
    /// The relay was asked and did not answer.
    NoAnswer,
    /// The least delay of the link to the relay, in one direction.
    Link,
    /// The relay was asked, and has no span of the request.
    Untimed,
    /// The upstream's answer is on its way to the relay, as in [`Self::ReadEdit`].
    ReadAnswer,
    /// The relay has the tracks, and has not yet announced them all.
    SendAnswer,
}

/// One period of a join.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct JoinStage<'a> {
    pub kind: StageKind,
    pub relay: &'a str,
    /// `None` if the relay has no span.
    pub load: Option<ThreadLoad>,
    pub duration_us: u64,
}

/// Returns the stages of `hop` at `relay` that lie within `period`, in order. They add up to the part of `period` before
/// the end of `hop`, even if the relays' clocks differ; an offset only moves time between two stages of one link.
///
/// `list_hops` returns the hops of a relay by ascending start, on the same clock as `period`.
pub fn divide_join<'a>(
    relay: &'a str,
    hop: &'a JoinHop,
    period: Range<i64>,
    mut list_hops: impl FnMut(&'a str) -> &'a [JoinHop],
) -> Vec<JoinStage<'a>> {
    let mut timeline = Timeline { stages: Vec::new(), time_us: period.start, hop_count: 0 };
    timeline.add_hop(relay, hop, period.end, &mut list_hops);
    timeline.stages
}

struct Timeline<'a> {
    stages: Vec<JoinStage<'a>>,
    /// The end of the last stage.
    time_us: i64,
    hop_count: usize,
}

impl<'a> Timeline<'a> {
    /// Adds the stages of `hop` that precede `max_time_us`.
    fn add_hop(
        &mut self,
        relay: &'a str,
        hop: &'a JoinHop,
        max_time_us: i64,
        list_hops: &mut impl FnMut(&'a str) -> &'a [JoinHop],
    ) {
        let (end_us, load) = (hop.end_us.min(max_time_us), Some(hop.load));
        self.hop_count += 1;
        self.add_stage(StageKind::ReadEdit, relay, load, hop.start_us.min(end_us));
        if let Some(request) = &hop.request {
            let (upstream, end_us) = (request.upstream.as_str(), request.end_us.min(end_us));
            let (start_us, one_way_us) = (request.start_us.min(end_us), i64::from(request.round_trip_us / 2));
            match &request.failed_upstream {
                Some(failed_upstream) => self.add_stage(StageKind::NoAnswer, failed_upstream, None, start_us),
                None => self.add_stage(StageKind::SendRequest, relay, load, start_us),
            }
            let upstream_hop = find_hop(list_hops(upstream), relay, request);
            if let Some(upstream_hop) = upstream_hop.filter(|_| self.hop_count < MAX_HOP_COUNT) {
                self.add_stage(StageKind::Link, upstream, None, (start_us + one_way_us).min(end_us));
                self.add_hop(upstream, upstream_hop, (request.end_us - one_way_us).min(end_us), list_hops);
                let arrival_us = upstream_hop.end_us.max(start_us + one_way_us) + one_way_us;
                self.add_stage(StageKind::Link, upstream, None, arrival_us.min(end_us));
                self.add_stage(StageKind::ReadAnswer, relay, load, end_us);
            } else {
                self.add_stage(StageKind::Link, upstream, None, (start_us + 2 * one_way_us).min(end_us));
                self.add_stage(StageKind::Untimed, upstream, None, end_us);
            }
        }
        self.add_stage(StageKind::SendAnswer, relay, load, end_us);
    }

    fn add_stage(&mut self, kind: StageKind, relay: &'a str, load: Option<ThreadLoad>, end_us: i64) {
        if end_us > self.time_us {
            let duration_us = end_us.abs_diff(std::mem::replace(&mut self.time_us, end_us));
            self.stages.push(JoinStage { kind, relay, load, duration_us });
        }
    }
}

/// Returns the hop with which an upstream has served the `request` of `peer`.
fn find_hop<'a>(hops: &'a [JoinHop], peer: &str, request: &JoinRequest) -> Option<&'a JoinHop> {
    let first_index = hops.partition_point(|hop| hop.start_us < request.start_us - MAX_CLOCK_OFFSET_US);
    (hops[first_index..].iter())
        .take_while(|hop| hop.start_us <= request.end_us + MAX_CLOCK_OFFSET_US)
        .find(|hop| hop.edit_id == request.edit_id && hop.peer == peer && hop.prefix == request.prefix)
}
