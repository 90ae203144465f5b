//! Copies of a relay's denials at its neighbours, because a relay keeps nothing on disk (D14).
//!
//! A neighbour returns its copy first on a new link, so the lifts are known before that link supplies a record.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::denial_removals::{DenialRemovals, LiftTime};
use crate::context::Context;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::node::Node;
use crate::session::Session;
use crate::wire::{DenialEntry, SessionMessage};
use crate::{OriginId, Prefix, PrefixSet, Timestamp};

/// Bounds the denied prefixes, and also the lifted ones, so that both fit in one message.
const MAX_SECTION_BYTES: usize = MAX_MESSAGE_BYTES / 2 - 8;
/// Bounds the fields of an entry other than its prefix.
const ENTRY_BYTES: usize = 12;
/// Beyond this many relay ids, the copy that was received first is dropped.
const MAX_BACKUP_COUNT: usize = 1024;

/// Each prefix with the time of its lift, or with `None` if it is denied.
type Entries = Vec<(Prefix, Option<LiftTime>)>;

pub(super) struct DenyListReplicas {
    /// What the neighbours keep for this relay.
    own_entries: Entries,
    by_relay_id: BTreeMap<String, Backup>,
}

#[derive(Default)]
struct Backup {
    incarnation: Option<OriginId>,
    received_at: Timestamp,
    entries: Entries,
    /// Those of the incarnation before. The link on which they are first returned may close as a duplicate.
    previous_entries: Entries,
}

fn take_section<'a>(entries: impl Iterator<Item = (&'a Prefix, Option<LiftTime>)>) -> Entries {
    let mut byte_count = 0;
    let entries = entries.take_while(|(prefix, _)| {
        byte_count += ENTRY_BYTES + prefix.as_str().len();
        byte_count <= MAX_SECTION_BYTES
    });
    entries.map(|(prefix, time)| (prefix.clone(), time)).collect()
}

fn send_entries(context: &mut Context, link: &Session, entries: &Entries, is_returned: bool) {
    let entries = Vec::from_iter(entries.iter().map(|(prefix, time)| DenialEntry {
        prefix: prefix.clone(),
        lift_age: time.map(|time| time.get_age(context.now)),
    }));
    let message = SessionMessage::Denials { is_returned, entries };
    // A neighbour's entries may have filled a message before their ages grew.
    if message.count_body_bytes() <= MAX_MESSAGE_BYTES {
        context.try_send_message(link.id.into(), message);
    }
}

impl DenyListReplicas {
    pub fn new(denied_prefixes: &PrefixSet) -> Self {
        let own_entries = take_section(denied_prefixes.iter().map(|prefix| (prefix, None)));
        Self { own_entries, by_relay_id: BTreeMap::new() }
    }

    /// Follows a change of `denied_prefixes` or `denial_removals`, and replaces the copy at each neighbour.
    pub fn update_entries(
        &mut self,
        node: &mut Node,
        denied_prefixes: &PrefixSet,
        denial_removals: &DenialRemovals,
    ) {
        let mut times =
            Vec::from_iter(denial_removals.get_times().iter().map(|(prefix, time)| (prefix, Some(*time))));
        times.sort_by_key(|(_, time)| Reverse(*time));
        self.own_entries = take_section(denied_prefixes.iter().map(|prefix| (prefix, None)));
        self.own_entries.extend(take_section(times.into_iter()));
        for link in node.sessions.iter().filter(|session| session.has_relay_peer()) {
            send_entries(&mut node.context, link, &self.own_entries, false);
        }
    }

    /// Follows the establishment of `link`.
    pub fn handle_neighbour(&self, context: &mut Context, link: &Session) {
        let peer = link.get_peer();
        if let Some(backup) = self.by_relay_id.get(&peer.name) {
            let entries =
                if backup.incarnation == peer.origin { &backup.previous_entries } else { &backup.entries };
            if !entries.is_empty() {
                send_entries(context, link, entries, true);
            }
        }
        if !self.own_entries.is_empty() {
            send_entries(context, link, &self.own_entries, false);
        }
    }

    /// Handles the `DENIALS` of the neighbour on `link`.
    pub fn insert_backup(&mut self, now: Timestamp, link: &Session, entries: Vec<DenialEntry>) {
        let peer = link.get_peer();
        let backup = self.by_relay_id.entry(peer.name.clone()).or_default();
        if std::mem::replace(&mut backup.incarnation, peer.origin) != peer.origin {
            backup.previous_entries = std::mem::take(&mut backup.entries);
        }
        let entries = entries
            .into_iter()
            .map(|entry| (entry.prefix, entry.lift_age.map(|age| LiftTime::from_age(now, age))));
        (backup.received_at, backup.entries) = (now, entries.collect());
        if self.by_relay_id.len() > MAX_BACKUP_COUNT {
            let oldest = self.by_relay_id.iter().min_by_key(|(_, backup)| backup.received_at);
            self.by_relay_id.remove(&oldest.expect("the map is not empty").0.clone());
        }
    }
}
