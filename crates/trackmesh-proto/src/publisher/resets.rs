//! A publisher's reports that one of its relays has crashed (D12).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{OriginReset, SessionMessage};
use crate::{OriginId, Timestamp};

pub(super) struct Resets {
    publisher_id: u64,
    /// By relay index: the process that has last sent `PUBLISHER_COUNT`, and that count.
    origins: BTreeMap<usize, (OriginId, u64)>,
    /// By relay index: the last report, and the time of its refused dial.
    reports: BTreeMap<usize, (OriginReset, Timestamp)>,
}

impl Resets {
    pub fn new(seed: u64) -> Self {
        // `seed` itself generates the source ids and the epochs.
        let publisher_id = fastrand::Rng::with_seed(!seed).u64(..);
        Self { publisher_id, origins: BTreeMap::new(), reports: BTreeMap::new() }
    }

    /// Handles `PUBLISHER_COUNT`, which also disproves a report about its sender.
    pub fn insert_origin(&mut self, session: &Session, publisher_count: u64) {
        if let Some(origin) = session.get_peer().origin {
            self.origins.insert(session.options.relay_index, (origin, publisher_count));
            self.reports.retain(|_, (report, _)| report.origin != origin);
        }
    }

    /// Follows a `CLOSE` from the relay at `relay_index`, after which a refused dial is no sign of a crash.
    pub fn remove_origin(&mut self, relay_index: usize) {
        self.origins.remove(&relay_index);
    }

    /// Reports the first refused dial after a session to each of `active_slots`.
    pub fn handle_refused_dial(
        &mut self,
        context: &mut Context,
        relay_index: usize,
        active_slots: impl Iterator<Item = Slot>,
    ) {
        let Some((origin, publisher_count)) = self.origins.remove(&relay_index) else { return };
        let report =
            OriginReset { origin, publisher_id: self.publisher_id, publisher_count, age: Duration::ZERO };
        self.reports.insert(relay_index, (report, context.now));
        active_slots.for_each(|slot| context.send_message(slot, SessionMessage::OriginReset(report)));
    }

    /// Repeats the reports on the session in `slot`, which has become active.
    pub fn send_reports(&self, context: &mut Context, slot: Slot) {
        for &(report, refused_at) in self.reports.values() {
            let age = context.now.duration_since(refused_at);
            context.send_message(slot, SessionMessage::OriginReset(OriginReset { age, ..report }));
        }
    }
}
