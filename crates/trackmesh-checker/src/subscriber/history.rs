//! What a subscriber has received of one track path, apart from the delivery in progress.

use trackmesh_trace::{Micros, Publication};

use super::coverage::CoveringEdit;
use crate::EndReason;
use crate::checker::Oracle;

/// One delivery of a known publication: the span from `TrackStarted` to `TrackEnded`.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub publication: usize,
    pub epoch: u64,
    pub first_frame: u64,
    /// The first frame that is neither delivered nor inside a gap notice.
    pub next_frame: u64,
    pub started_at: Micros,
    /// The time of the last frame, or else of the start.
    pub advanced_at: Micros,
    pub end: Option<(Micros, EndReason)>,
}

/// A delivery without a frame. Epochs are random, so only a payload is certain to identify its publication.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub epoch: u64,
    pub started_at: Micros,
    pub group: u64,
    pub frame: u64,
    /// Exceeds `group` after a gap notice.
    pub next_group: u64,
}

/// An epoch that the subscriber was told about.
#[derive(Clone, Copy)]
pub(super) enum Entry {
    Delivered(Cursor),
    Unidentified(Start),
    Skipped { epoch: u64, is_final: bool },
}

/// One track path during one unbroken span of coverage.
pub(super) struct History {
    pub track: usize,
    pub edit: CoveringEdit,
    /// In ascending time.
    pub entries: Vec<Entry>,
}

impl History {
    pub fn add_entry(&mut self, entry: Entry) {
        // Most paths have one entry, and a subscriber may cover 300,000.
        self.entries.reserve_exact(usize::from(self.entries.is_empty()));
        self.entries.push(entry);
    }

    /// Removes a skip of `epoch` that was not final, because its publisher has returned.
    pub fn remove_provisional_skip(&mut self, epoch: u64) {
        self.entries.retain(|entry| {
            entry.get_epoch() != epoch || !matches!(entry, Entry::Skipped { is_final: false, .. })
        });
    }

    /// Returns the latest entry of `epoch`.
    pub fn find_entry(&self, epoch: u64) -> Option<Entry> {
        self.entries.iter().copied().rfind(|entry| entry.get_epoch() == epoch)
    }

    pub fn list_cursors(&self) -> impl DoubleEndedIterator<Item = &Cursor> {
        self.entries.iter().filter_map(|entry| match entry {
            Entry::Delivered(cursor) => Some(cursor),
            _ => None,
        })
    }

    /// Returns the latest delivery of `publication`.
    pub fn find_cursor(&self, publication: &Publication) -> Option<&Cursor> {
        self.list_cursors().rfind(|cursor| cursor.publication == publication.index)
    }

    /// Iterates over all publications of the path, in the order of their starts.
    pub fn list_publications<'a>(
        &self,
        oracle: &'a Oracle,
    ) -> impl Iterator<Item = &'a Publication> + use<'a> {
        let indices = oracle.catalog.get_publications(self.track..self.track + 1);
        indices.iter().map(|index| &oracle.trace.publications[*index])
    }
}

impl Entry {
    pub fn get_epoch(&self) -> u64 {
        let (Self::Delivered(Cursor { epoch, .. })
        | Self::Unidentified(Start { epoch, .. })
        | Self::Skipped { epoch, .. }) = self;
        *epoch
    }
}
