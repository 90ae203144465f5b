//! Skips what an encoder has sent on both its old session and its new one.

use std::time::Duration;

use moq_net::group;
use tokio::time::Instant;

use super::group_log::GroupLog;

/// What viewers see when the mesh lost part of a group, or the publisher abandoned it.
pub(super) const INCOMPLETE_GROUP_ERROR: moq_net::Error = moq_net::Error::Old;

/// A new session that sends only groups below the recorded ones for this long is another encoder with the same `--hop`.
/// It is also how long the new session may take to continue a group after it has begun a later one.
const MAX_OVERLAP_DURATION: Duration = Duration::from_secs(1);

/// The catalogs that an encoder may write during an outage, of which its next session sends only the newest.
const MAX_CATALOG_ADVANCE: u64 = 32;

/// What to do with a group that begins.
pub(super) enum GroupAction {
    Create,
    Continue(group::Producer),
    Skip,
}

#[derive(Default)]
pub(super) struct Overlap {
    pub log: GroupLog,
    /// A session sends only the newest group of a catalog, and may never send another.
    pub is_catalog: bool,
    /// The groups that earlier sessions left open.
    suspended_groups: Vec<group::Producer>,
    /// Lower groups precede what viewers had when the encoder migrated.
    min_sequence: u64,
    /// The sequence of the current group, and the index of its next frame.
    position: Option<(u64, usize)>,
    /// The frames of the current group that viewers have had.
    repeated_frame_count: usize,
    /// Whether the new session has yet to reach `min_sequence`.
    is_behind: bool,
    first_skip_time: Option<Instant>,
    /// Whether the old session had stopped before the new one began, and no group has yet linked the two.
    pub is_unlinked: bool,
    /// Whether the new session has other content than the old one.
    pub has_diverged: bool,
}

impl Overlap {
    /// Ends a session that left `open_group` open. Returns the first group that the next one must supply, if any was written.
    pub(super) fn end_session(&mut self, open_group: Option<group::Producer>) -> Option<u64> {
        self.suspended_groups.extend(open_group);
        let min_sequence =
            if self.is_catalog { self.log.get_last_sequence() } else { self.log.get_first_sequence() };
        self.min_sequence = min_sequence.unwrap_or(0);
        (self.position, self.is_behind, self.first_skip_time) = (None, true, None);
        self.suspended_groups.iter().map(|group| group.sequence).chain(self.log.find_missing_sequence()).min()
    }

    pub(super) fn start_group(&mut self, sequence: u64) -> GroupAction {
        self.is_behind &= sequence < self.min_sequence;
        // An encoder that has restarted with higher group numbers repeats no group that could differ. A later group
        // of a catalog is complete in itself.
        if !self.is_behind && std::mem::take(&mut self.is_unlinked) {
            let max_advance = if self.is_catalog { MAX_CATALOG_ADVANCE } else { 0 };
            self.has_diverged |=
                self.log.get_last_sequence().is_some_and(|last| sequence > last + max_advance);
        }
        let suspended_group = self.suspended_groups.extract_if(.., |group| group.sequence == sequence).next();
        let (repeated_frame_count, action) = match suspended_group {
            Some(group) => (group.frame_count(), GroupAction::Continue(group)),
            None if self.has_diverged
                || sequence < self.min_sequence
                || self.log.contains_group(sequence) =>
            {
                (usize::MAX, GroupAction::Skip)
            }
            None => {
                self.log.record_group(sequence);
                (0, GroupAction::Create)
            }
        };
        (self.position, self.repeated_frame_count) = (Some((sequence, 0)), repeated_frame_count);
        action
    }

    /// Follows the next frame of the current group, and returns whether it is to be written.
    pub(super) fn accept_frame(&mut self, payload: &[u8]) -> bool {
        let Some((sequence, index)) = self.position else { return false };
        self.position = Some((sequence, index + 1));
        if self.is_behind {
            self.first_skip_time.get_or_insert_with(Instant::now);
            let is_other_catalog = self.is_catalog
                && index == 0
                && self.log.matches_first_frame(sequence, payload) != Some(true);
            self.has_diverged |= is_other_catalog || self.has_stayed_behind();
        } else if index == 0 && self.repeated_frame_count == 0 {
            self.log.record_frame(sequence, payload);
        } else if index == 0 {
            self.has_diverged |= self.log.matches_first_frame(sequence, payload) == Some(false);
        }
        index >= self.repeated_frame_count && !self.has_diverged
    }

    fn has_stayed_behind(&self) -> bool {
        self.is_behind && self.first_skip_time.is_some_and(|time| time.elapsed() > MAX_OVERLAP_DURATION)
    }

    /// Aborts the suspended groups that the new session has passed. A sparse track may have no frame to show that it has diverged.
    pub(super) fn handle_timeout(&mut self) {
        self.has_diverged |= self.has_stayed_behind();
        let is_passed =
            |group: &mut group::Producer| self.log.get_successor_age(group.sequence) > MAX_OVERLAP_DURATION;
        self.suspended_groups.extract_if(.., is_passed).for_each(abort_group);
    }
}

impl Drop for Overlap {
    fn drop(&mut self) {
        self.suspended_groups.drain(..).for_each(abort_group);
    }
}

fn abort_group(group: group::Producer) {
    // Aborting fails only if the group is already closed.
    let _ = group.abort(INCOMPLETE_GROUP_ERROR);
}

#[cfg(test)]
mod tests {
    use moq_net::{Timestamp, broadcast};

    use super::*;

    /// Returns the state after a session that sent groups 4 and 6, and one frame of group 7.
    fn end_first_session() -> Overlap {
        let track = broadcast::Info::new().produce().create_track("hd", None).unwrap();
        let (mut overlap, mut group) =
            (Overlap::default(), track.create_group(group::Info { sequence: 7 }).unwrap());
        for sequence in [4, 6, 7] {
            overlap.start_group(sequence);
            assert!(overlap.accept_frame(b"key"));
        }
        group.write_frame(Timestamp::now(), "key").unwrap();
        assert_eq!(overlap.end_session(Some(group)), Some(5));
        overlap
    }

    #[test]
    fn accepts_only_the_frames_that_the_old_session_lacked() {
        let mut overlap = end_first_session();
        for (sequence, expected) in [
            (3, [false; 2]),
            (4, [false; 2]),
            (5, [true; 2]),
            (8, [true; 2]),
            (6, [false; 2]),
            (7, [false, true]),
        ] {
            overlap.start_group(sequence);
            let actual = ["key", "delta"].map(|payload| overlap.accept_frame(payload.as_bytes()));
            assert_eq!((actual, overlap.has_diverged), (expected, false), "group {sequence}");
        }
    }

    #[test]
    fn does_not_continue_a_stopped_session_after_missing_groups() {
        for (sequences, expected) in
            [([6, 20], false), ([7, 20], false), ([8, 20], true), ([9, 10], true), ([3, 20], true)]
        {
            let mut overlap = end_first_session();
            overlap.is_unlinked = true;
            sequences.into_iter().for_each(|sequence| drop(overlap.start_group(sequence)));
            assert_eq!(overlap.has_diverged, expected, "groups {sequences:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn does_not_continue_a_track_whose_only_group_is_an_earlier_one() {
        for (is_catalog, sequence, payload, is_immediate) in [
            (false, 3, "key", false),
            (true, 3, "key", true),
            (true, 6, "other", true),
            (true, 6, "key", false),
        ] {
            let mut overlap = end_first_session();
            overlap.is_catalog = is_catalog;
            overlap.end_session(None);
            overlap.start_group(sequence);
            assert!(!overlap.accept_frame(payload.as_bytes()));
            assert_eq!(overlap.has_diverged, is_immediate, "group {sequence}");

            tokio::time::sleep(2 * MAX_OVERLAP_DURATION).await;
            overlap.handle_timeout();

            assert!(overlap.has_diverged, "group {sequence}");
        }
    }

    #[test]
    fn does_not_continue_a_group_that_has_another_first_frame() {
        let mut overlap = end_first_session();
        overlap.start_group(7);
        let actual = ["other key", "delta"].map(|payload| overlap.accept_frame(payload.as_bytes()));
        assert_eq!((actual, overlap.has_diverged), ([false; 2], true));
    }
}
