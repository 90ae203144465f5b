//! When a subscriber had selected another source of a publication's path.

use trackmesh_trace::{Micros, Publication};

use super::history::Cursor;
use super::missing::Obligation;
use crate::oracle::{Interval, Rank, Target};
use crate::tolerance::{DELIVERY_TIMEOUT, NOTICE_TIMEOUT, ORDER_TOLERANCE};

/// The times of the frames in whose place the subscriber got those of another source.
pub(super) struct Replacement {
    pub interval: Interval,
    /// Whether the other source ranks lower, so that only a fault justifies it.
    pub is_lower: bool,
}

impl Obligation<'_> {
    /// Returns the replacements in the order of their deliveries.
    pub fn list_replacements(self) -> Vec<Replacement> {
        let (oracle, publication) = (self.oracle, self.publication);
        let (mut replacements, mut has_started) = (Vec::new(), false);
        for cursor in self.history.list_cursors() {
            let other = &oracle.trace.publications[cursor.publication];
            has_started |= other.index == publication.index;
            if other.publisher == publication.publisher || other.end <= publication.start {
                continue;
            }
            let (mut start, is_lower) = (self.get_switch_time(cursor, has_started), self.outranks(other));
            let end = cursor.end.map_or(Micros::MAX, |(at, _)| at);
            for silence in self.list_silences(cursor).into_iter().chain(std::iter::once(end..end)) {
                if start < Micros::MAX && start <= silence.start.min(end) {
                    replacements.push(Replacement { interval: start..silence.start.min(end), is_lower });
                }
                start = start.max(silence.end);
            }
        }
        // A lower source that is delivered while a higher one takes over replaces only that one.
        let mut takeover_time = Micros::MAX;
        for Replacement { interval, is_lower } in replacements.iter_mut().rev() {
            match is_lower {
                true => interval.end = interval.end.min(takeover_time),
                false => takeover_time = takeover_time.min(interval.start),
            }
        }
        replacements.retain(|replacement| replacement.interval.start <= replacement.interval.end);
        replacements
    }

    /// Returns whether the publication must be preferred to `other` while both have a path.
    pub fn outranks(self, other: &Publication) -> bool {
        let sources = &self.oracle.sources;
        other.start < self.publication.end
            && match sources.compare_ranks(&self.oracle.trace, self.publication, other) {
                Rank::Tied => self.lower_tied_source == Some(sources.get_source(other)),
                rank => rank == Rank::Higher,
            }
    }

    /// Returns the time of the oldest frame that may have been in flight when the delivery of `cursor` began.
    fn get_switch_time(self, cursor: &Cursor, has_started: bool) -> Micros {
        let (oracle, end) = (self.oracle, self.publication.end);
        let other_start = oracle.trace.publications[cursor.publication].start;
        let lead = match has_started {
            true if end <= other_start => 0,
            false if end > cursor.started_at => Micros::MAX,
            _ => ORDER_TOLERANCE + oracle.delay_allowance,
        };
        other_start.saturating_sub(lead).max(cursor.started_at.saturating_sub(oracle.get_delivery_timeout()))
    }

    /// Returns, by their starts, the intervals in which the source of `cursor` could send nothing. Each starts
    /// so much later that, with the timeout of a join, the next source is due after `NOTICE_TIMEOUT`.
    fn list_silences(self, cursor: &Cursor) -> Vec<Interval> {
        let other = &self.oracle.trace.publications[cursor.publication];
        let mut silences =
            self.oracle.read_outages().list_outages(self.subscriber, Target::Publisher(other.publisher));
        silences.extend(
            self.oracle.sources.get_downtimes(other).iter().map(|downtime| downtime.interval.clone()),
        );
        silences.retain_mut(|silence| {
            // A backlog may arrive after the source has stopped.
            let start =
                if silence.contains(&cursor.advanced_at) { cursor.advanced_at } else { silence.start };
            silence.start = start + NOTICE_TIMEOUT - DELIVERY_TIMEOUT;
            silence.start < silence.end
        });
        silences.sort_by_key(|silence| silence.start);
        silences
    }
}
