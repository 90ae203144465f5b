//! Pairs each span that a relay has served with the upstream request for which it has waited.

use std::time::Duration;

use super::ThreadLoad;
use super::spans::{Direction, Span};
use crate::{Prefix, Timestamp};

/// Bounds the requests that are compared with one served span.
const MAX_COMPARED_REQUESTS: usize = 4_096;
/// A request that is sent sooner has replaced no other.
const MIN_FAILOVER_DELAY: Duration = Duration::from_millis(10);

/// A copy of a relay's spans. Taking it is cheap, so a reader pairs them after it has released the relay.
#[derive(Clone, Debug, Default)]
pub struct JoinSpans(pub(super) Vec<Span>);

/// One relay's part of a join: a prefix that a peer has added. Times are in microseconds.
#[derive(Clone, Debug, Default, PartialEq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct JoinHop {
    /// A relay's id or a client's name.
    pub peer: String,
    pub is_client: bool,
    pub edit_id: u64,
    pub prefix: String,
    /// When the edit was decoded.
    pub start_us: i64,
    /// When `SYNCED` was encoded. Without `is_synced`, when the prefix was removed, or else the time of the copy.
    pub end_us: i64,
    pub is_synced: bool,
    #[cfg_attr(feature = "serde", serde(flatten))]
    pub load: ThreadLoad,
    /// The last one for which it has waited; `None` if the relay had the tracks.
    pub request: Option<JoinRequest>,
}

/// A prefix that a relay has added on the session with an upstream.
#[derive(Clone, Debug, Default, PartialEq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct JoinRequest {
    pub upstream: String,
    pub edit_id: u64,
    pub prefix: String,
    /// When the edit was encoded, and its `SYNCED` decoded.
    pub start_us: i64,
    pub end_us: i64,
    /// The least time that the link allows.
    pub round_trip_us: u32,
    /// A relay that was asked before, and did not answer.
    #[cfg_attr(feature = "serde", serde(default, skip_serializing_if = "Option::is_none"))]
    pub failed_upstream: Option<String>,
}

impl JoinHop {
    pub fn shift_times(&mut self, offset_us: i64) {
        let request_times =
            self.request.iter_mut().flat_map(|request| [&mut request.start_us, &mut request.end_us]);
        request_times.chain([&mut self.start_us, &mut self.end_us]).for_each(|time_us| *time_us += offset_us);
    }
}

impl JoinSpans {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the hops that overlap `prefix`, by ascending start. `now` is the time of the copy, and is `now_us` on the
    /// clock of the result.
    pub fn into_hops(self, prefix: &Prefix, now: Timestamp, now_us: i64) -> Vec<JoinHop> {
        let (mut served_spans, mut requests): (Vec<_>, Vec<_>) = (self.0.into_iter())
            .filter(|span| span.prefix.overlaps(prefix))
            .partition(|span| span.direction == Direction::Served);
        served_spans.sort_by_key(|span| span.started_at);
        requests.sort_by_key(|span| span.ended_at);
        let convert_time = |time: Timestamp| now_us - now.duration_since(time).as_micros() as i64;
        let build_hop = |span: Span| JoinHop {
            peer: span.peer.to_string(),
            is_client: span.scope.get_origin().is_none(),
            edit_id: span.edit_id.0,
            prefix: span.prefix.as_str().into(),
            start_us: convert_time(span.started_at),
            end_us: convert_time(span.ended_at),
            is_synced: span.is_synced,
            load: span.load,
            request: find_requests(&requests, &span).map(|(request, failed_request)| JoinRequest {
                upstream: request.peer.to_string(),
                edit_id: request.edit_id.0,
                prefix: request.prefix.as_str().into(),
                start_us: convert_time(request.started_at),
                end_us: convert_time(request.ended_at),
                round_trip_us: request.round_trip_us,
                failed_upstream: failed_request.map(|request| request.peer.to_string()),
            }),
        };
        served_spans.into_iter().map(build_hop).collect()
    }
}

/// Returns the last request for which `span` has waited, and an earlier one that another upstream has not answered.
/// `requests` are in ascending order of their ends.
fn find_requests<'a>(requests: &'a [Span], span: &Span) -> Option<(&'a Span, Option<&'a Span>)> {
    let requests = &requests[requests.partition_point(|request| request.ended_at <= span.started_at)..];
    let end_index = match span.is_synced {
        true => requests.partition_point(|request| request.ended_at <= span.ended_at),
        false => requests.len().min(MAX_COMPARED_REQUESTS),
    };
    let is_awaited = |request: &&Span| {
        request.started_at < span.ended_at
            && request.scope.get_origin().is_some_and(|origin| span.scope.matches(origin))
            && request.prefix.overlaps(&span.prefix)
    };
    let last_request = requests[..end_index].iter().rev().take(MAX_COMPARED_REQUESTS).find(is_awaited)?;
    // A previous upstream keeps its interest (R8), so its request may end after `span`.
    let is_late = last_request.started_at >= span.started_at + MIN_FAILOVER_DELAY;
    let mut other_requests =
        requests.iter().take(if is_late { MAX_COMPARED_REQUESTS } else { 0 }).filter(is_awaited);
    let has_failed = |other: &&Span| {
        other.peer != last_request.peer
            && other.scope == last_request.scope
            && other.started_at < last_request.started_at
            && (!other.is_synced || other.ended_at > last_request.started_at)
    };
    Some((last_request, other_requests.find(has_failed)))
}
