//! The prefixes of one direction of a session that await `SYNCED`.

use std::time::Duration;

use arcstr::ArcStr;

use super::{JoinHistory, ThreadLoad};
use crate::session::Session;
use crate::wire::Edit;
use crate::{EditId, Prefix, Scope, Timestamp};

/// Further prefixes of a session are not timed. This bounds the work of each message.
const MAX_OPEN_SPANS: usize = 64;
/// Only this many prefixes of an edit are timed, or compared with each other.
const MAX_EDIT_PREFIXES: usize = 16;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Direction {
    /// The peer has added the prefix.
    Served,
    /// This relay has.
    Requested,
}

/// One prefix on one session, from the edit that adds it.
#[derive(Clone, Debug)]
pub(super) struct Span {
    pub direction: Direction,
    pub peer: ArcStr,
    pub scope: Scope,
    pub prefix: Prefix,
    pub edit_id: EditId,
    pub started_at: Timestamp,
    /// [`Timestamp::MAX`] while it is open.
    pub ended_at: Timestamp,
    /// Whether it has ended with `SYNCED`, and not with a removal or the session.
    pub is_synced: bool,
    pub round_trip_us: u32,
    /// As of its end.
    pub load: ThreadLoad,
}

impl Span {
    pub fn get_duration(&self) -> Duration {
        self.ended_at.duration_since(self.started_at)
    }
}

#[derive(Debug, Default)]
pub struct OpenSpans {
    peer: ArcStr,
    /// The shortest that has been measured.
    round_trip_us: Option<u32>,
    spans: Vec<Span>,
}

impl OpenSpans {
    /// Precedes the first edit of the established `session`, and may be repeated.
    pub fn set_peer(&mut self, session: &Session) {
        if self.peer.is_empty() {
            self.peer = session.get_peer().name.as_str().into();
        }
    }

    /// Follows an edit that the peer has sent.
    pub fn handle_edit(&mut self, history: &mut JoinHistory, now: Timestamp, edit_id: EditId, edit: &Edit) {
        self.apply_edit(history, now, Direction::Served, edit_id, edit);
    }

    pub fn handle_synced(
        &mut self,
        history: &mut JoinHistory,
        now: Timestamp,
        scope: Scope,
        prefix: &Prefix,
    ) {
        self.end_spans(history, now, true, |span| span.scope == scope && span.prefix.overlaps(prefix));
    }

    /// Ends the spans of a session that has closed.
    pub fn close_spans(&mut self, history: &mut JoinHistory, now: Timestamp) {
        std::mem::take(self).end_spans(history, now, false, |_| true);
    }

    /// A marker never waits for an upstream, so the fastest one shows the link's round trip. The session has measured
    /// only `handshake_round_trip`, when its peer may have been at its busiest.
    pub(super) fn handle_marker(&mut self, now: Timestamp, edit_id: EditId, handshake_round_trip: Duration) {
        let span = self.spans.iter().find(|span| span.edit_id == edit_id);
        let round_trips = span.map(|span| now.duration_since(span.started_at)).into_iter();
        let round_trips = round_trips.chain(Some(handshake_round_trip).filter(|time| !time.is_zero()));
        self.round_trip_us = round_trips.map(|time| time.as_micros() as u32).chain(self.round_trip_us).min();
    }

    pub(super) fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip_us.map(|micros| Duration::from_micros(micros.into()))
    }

    /// Iterates over copies, as they are at present.
    pub(super) fn iter_spans(&self, load: ThreadLoad) -> impl Iterator<Item = Span> {
        let round_trip_us = self.round_trip_us.unwrap_or(0);
        self.spans.iter().map(move |span| Span { round_trip_us, load, ..span.clone() })
    }

    pub(super) fn apply_edit(
        &mut self,
        history: &mut JoinHistory,
        now: Timestamp,
        direction: Direction,
        edit_id: EditId,
        edit: &Edit,
    ) {
        if !edit.scope.has_records() {
            return;
        }
        let [removed, added] =
            [&edit.remove, &edit.add].map(|prefixes| &prefixes[..prefixes.len().min(MAX_EDIT_PREFIXES)]);
        // The span of a prefix that is narrowed or widened ends with the `SYNCED` of its replacement.
        self.end_spans(history, now, false, |span| {
            span.scope == edit.scope
                && (edit.remove.len() > removed.len()
                    || removed.iter().any(|prefix| prefix.overlaps(&span.prefix)))
                && !added.iter().any(|prefix| prefix.overlaps(&span.prefix))
        });
        let new_prefixes = added.iter().filter(|prefix| !removed.iter().any(|other| other.contains(prefix)));
        for prefix in new_prefixes.take(MAX_OPEN_SPANS - self.spans.len()) {
            self.spans.push(Span {
                direction,
                peer: self.peer.clone(),
                scope: edit.scope,
                prefix: prefix.clone(),
                edit_id,
                started_at: now,
                ended_at: Timestamp::MAX,
                is_synced: false,
                round_trip_us: 0,
                load: ThreadLoad::default(),
            });
        }
    }

    fn end_spans(
        &mut self,
        history: &mut JoinHistory,
        now: Timestamp,
        is_synced: bool,
        is_ended: impl Fn(&Span) -> bool,
    ) {
        let (round_trip_us, load) = (self.round_trip_us.unwrap_or(0), history.load);
        for span in self.spans.extract_if(.., |span| is_ended(span)) {
            history.push_span(Span { ended_at: now, is_synced, round_trip_us, load, ..span });
        }
        if self.spans.is_empty() {
            self.spans = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serve_edit(spans: &mut OpenSpans, history: &mut JoinHistory, time_us: u64, prefixes: [&[&str]; 2]) {
        let [remove, add] = prefixes.map(|texts| texts.iter().map(|text| text.parse().unwrap()).collect());
        let edit = Edit { remove, add, ..Edit::new(Scope::ANY) };
        spans.handle_edit(history, Timestamp::from_micros(time_us), EditId(time_us), &edit);
    }

    #[test]
    fn span_survives_a_narrow_and_ends_with_a_removal_or_the_session() {
        let (spans, history) = &mut Default::default();
        serve_edit(spans, history, 1, [&[], &["/a", "/b", "/c"]]);
        serve_edit(spans, history, 2, [&["/a", "/b"], &["/a/x"]]);
        spans.handle_synced(history, Timestamp::from_micros(3), Scope::ANY, &"/a/x".parse().unwrap());
        spans.close_spans(history, Timestamp::from_micros(4));
        let ends = history
            .iter_spans()
            .map(|span| (span.prefix.as_str(), span.ended_at.as_micros(), span.is_synced));
        assert_eq!(Vec::from_iter(ends), [("/b", 2, false), ("/a", 3, true), ("/c", 4, false)]);
    }

    #[test]
    fn spans_are_bounded_and_include_the_slowest_of_an_earlier_second() {
        let (spans, history) = &mut Default::default();
        for index in 0..150_000 {
            serve_edit(spans, history, 100 * index, [&[], &["/a"]]);
            let end_time = Timestamp::from_micros(100 * index + if index == 5_000 { 90 } else { 10 });
            spans.handle_synced(history, end_time, Scope::ANY, &"/a".parse().unwrap());
        }
        assert!(history.iter_spans().count() < 17_000);
        assert!(history.iter_spans().any(|span| span.get_duration() == Duration::from_micros(90)));
        history.expire_spans(Timestamp::ZERO + Duration::from_secs(200));
        assert_eq!(history.iter_spans().count(), 0);
        (0..1_000)
            .for_each(|index| serve_edit(spans, history, u32::MAX.into(), [&[], &[&format!("/{index}")]]));
        assert_eq!(spans.spans.len(), MAX_OPEN_SPANS);
    }
}
