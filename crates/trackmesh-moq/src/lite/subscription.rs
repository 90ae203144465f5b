//! What a viewer has requested of one track. The MoQ library reads the same messages, and selects the groups.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use moq_net::{group, track};
use parking_lot::Mutex;

use super::MAX_REQUEST_BYTES;
use super::group_stream::GroupControl;
use super::wire::{Draft, Preferences};
use crate::load::Traffic;
use crate::viewer_log::{TrackRecord, ViewerLog};

/// The subscriptions of one session, by id.
pub(super) struct Subscriptions {
    pub draft: Draft,
    /// Whether each write is a message of its own, as on WebSocket.
    pub is_message_oriented: bool,
    pub traffic: Arc<Traffic>,
    pub log: Arc<ViewerLog>,
    by_id: Mutex<HashMap<u64, Weak<Subscription>>>,
}

pub(super) struct Subscription {
    pub table: Arc<Subscriptions>,
    pub record: Arc<TrackRecord>,
    id: u64,
    track: track::Consumer,
    state: Mutex<State>,
}

struct State {
    preferences: Preferences,
    /// The start of an update that has not fully arrived.
    input: Vec<u8>,
    newest_group: Option<(u64, Weak<GroupControl>)>,
}

impl Subscriptions {
    pub(super) fn new(
        draft: Draft,
        is_message_oriented: bool,
        traffic: Arc<Traffic>,
        log: Arc<ViewerLog>,
    ) -> Self {
        Self { draft, is_message_oriented, traffic, log, by_id: Mutex::default() }
    }

    /// The subscription lasts for as long as the result.
    pub(super) fn insert_subscription(
        self: &Arc<Self>,
        id: u64,
        track: track::Consumer,
        preferences: Preferences,
        record: Arc<TrackRecord>,
    ) -> Arc<Subscription> {
        self.log.start_subscription(&record);
        let state = Mutex::new(State { preferences, input: Vec::new(), newest_group: None });
        let subscription = Arc::new(Subscription { table: self.clone(), record, id, track, state });
        self.by_id.lock().insert(id, Arc::downgrade(&subscription));
        subscription
    }

    /// Returns the group whose stream begins with `header`, unless the MoQ library is to send it.
    pub(super) fn find_group(&self, header: &[u8]) -> Option<(Arc<Subscription>, group::Consumer)> {
        let (id, sequence) = self.draft.decode_group_header(header)?;
        let subscription = self.by_id.lock().get(&id)?.upgrade()?;
        if subscription.state.lock().preferences.has_end {
            return None;
        }
        // A cached group is returned by the first poll, and has none of the subscription's per-frame work.
        let group = subscription.track.fetch_group(sequence, None).now_or_never()?.ok()?;
        Some((subscription, group))
    }
}

impl Subscription {
    pub(super) fn get_max_age(&self) -> Duration {
        self.state.lock().preferences.max_age
    }

    /// Follows `input`, the next bytes after the request.
    pub(super) fn observe_updates(&self, input: &[u8]) {
        let State { preferences, input: buffer, .. } = &mut *self.state.lock();
        buffer.extend_from_slice(input);
        let mut unread = &buffer[..];
        while let Some(update) = self.table.draft.decode_update(&mut unread) {
            *preferences = update;
        }
        // The MoQ library ends a subscription at a message of that size.
        let read_count =
            if unread.len() > MAX_REQUEST_BYTES { buffer.len() } else { buffer.len() - unread.len() };
        buffer.drain(..read_count);
    }

    /// Records that group `sequence` has begun. It supersedes the newest one so far, or is superseded by that.
    pub(super) fn start_group(&self, sequence: u64, control: &Arc<GroupControl>) {
        let newest_group = &mut self.state.lock().newest_group;
        if newest_group.as_ref().is_some_and(|(newest_sequence, _)| *newest_sequence > sequence) {
            control.mark_superseded();
        } else if let Some((_, previous)) = newest_group.replace((sequence, Arc::downgrade(control))) {
            previous.upgrade().inspect(|previous| previous.mark_superseded());
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.table.log.end_subscription(&self.record);
        let mut by_id = self.table.by_id.lock();
        if by_id.get(&self.id).is_some_and(|entry| entry.strong_count() == 0) {
            by_id.remove(&self.id);
        }
    }
}
