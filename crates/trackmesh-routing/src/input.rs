//! Applies a neighbour's routing messages.

use super::hops::HopListId;
use super::message::Entry;
use super::metrics::Counter;
use super::neighbour::{Flag, ReceivedPath};
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use super::selection::PathChange;
use super::{Router, RoutingEvent};
use crate::budget::WorkBudget;
use crate::wire::{Reader, WireError};
use crate::{CloseCode, CloseReason, OriginId, SessionId, Timestamp};

/// A hop list that the current message has defined.
struct DefinedHops {
    id: HopListId,
    contains_receiver: bool,
}

impl Router {
    /// Applies one message body. After an error, the caller closes the session.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        session: SessionId,
        body: &[u8],
        budget: &mut WorkBudget,
    ) -> Result<(), CloseReason> {
        let Some(neighbour) = self.neighbours.find(session) else { return Ok(()) };
        let (mut reader, mut defined_hops, mut result) = (Reader::new(body), Vec::new(), Ok(()));
        while result.is_ok() && !reader.is_empty() {
            result = self.handle_entry(now, neighbour, &mut reader, &mut defined_hops);
            self.charge_step(budget);
        }
        defined_hops.into_iter().for_each(|hops| self.hop_table.release(hops.id));
        self.update_synced_neighbours();
        result
    }

    fn handle_entry(
        &mut self,
        now: Timestamp,
        neighbour: NeighbourIndex,
        reader: &mut Reader<'_>,
        defined_hops: &mut Vec<DefinedHops>,
    ) -> Result<(), CloseReason> {
        match Entry::decode(reader)? {
            Entry::Unknown { .. } => {}
            Entry::Hops(list) => {
                self.check_hop_ids(now, &list);
                let contains_receiver = list.tags.contains(&self.tag);
                defined_hops.push(DefinedHops { id: self.hop_table.intern(list), contains_receiver });
            }
            Entry::Path { origin, seqno, cost, hops_index, claims_version } => {
                let hops = usize::try_from(hops_index).ok().and_then(|index| defined_hops.get(index));
                let hops = hops.ok_or(WireError::InvalidValue { field: "hops_index", value: hops_index })?;
                let origin = self.find_or_insert_remote_origin(origin)?;
                self.neighbours.insert_row(neighbour, origin);
                self.counters.increment(Counter::PathUpdatesReceived);
                if hops.contains_receiver {
                    self.counters.increment(Counter::LoopingPathsReceived);
                }
                // R2: a path through this relay withdraws the previous one.
                let path = (!hops.contains_receiver).then_some(ReceivedPath { cost, seqno, hops: hops.id });
                self.replace_path(now, origin, neighbour, path);
                self.neighbours[neighbour].raise_claims_version(origin, claims_version);
                self.update_claims_request(origin, neighbour);
            }
            Entry::Retract { origin, dropped_version } => {
                let Some(origin) = self.find_remote_origin(origin) else { return Ok(()) };
                self.neighbours.insert_row(neighbour, origin);
                self.counters.increment(Counter::PathRetractionsReceived);
                self.origins[origin].dropped_version =
                    self.origins[origin].dropped_version.max(dropped_version);
                self.replace_path(now, origin, neighbour, None);
                // A neighbour answers a `CLAIMS_REQUEST` only while it advertises a path.
                self.limit_claims_version(origin, neighbour, self.origins[origin].claims.get_version());
                self.remove_unused_row(neighbour, origin);
            }
            Entry::SeqnoRequest { origin, seqno, is_optional: true } => {
                let session = self.get_session(neighbour);
                self.events.push_back(RoutingEvent::SeqnoRequested { origin, session, seqno });
            }
            Entry::SeqnoRequest { origin, seqno, is_optional: false } => {
                let Some(origin) = self.origins.find(origin) else { return Ok(()) };
                self.handle_seqno_request(now, origin, neighbour, seqno);
            }
            Entry::Claims { origin, suffix } => {
                let Some(origin) = self.find_remote_origin(origin) else { return Ok(()) };
                self.apply_claims(now, origin, &suffix)?;
                self.neighbours[neighbour].raise_claims_version(origin, suffix.get_version());
                self.update_claims_request(origin, neighbour);
            }
            Entry::ClaimsRequest { origin, claims_version } => {
                let Some(origin) = self.origins.find(origin) else { return Ok(()) };
                self.limit_claims_version(origin, neighbour, claims_version);
                self.neighbours.queue_output(neighbour, origin, Flag::AwaitsClaims, Urgency::Immediate);
            }
            Entry::Filter { prefix, is_added } => self.handle_filter(neighbour, prefix, is_added)?,
            Entry::FilterEnd { version } => self.handle_filter_end(neighbour, version),
            Entry::FilterMarker { version } => {
                self.neighbours[neighbour].sent_filter.answered_version = version;
                self.has_edge_changes = true;
            }
            Entry::Digest { digest, uptime } => self.handle_digest(now, neighbour, digest, uptime),
            Entry::TableEnd => self.neighbours[neighbour].has_received_table = true,
            Entry::Ping { nonce } => {
                self.neighbours[neighbour].due_pong = Some(nonce);
                self.neighbours.mark_writable(neighbour);
            }
            Entry::Pong { nonce } => self.neighbours[neighbour].last_pong = Some(nonce),
        }
        Ok(())
    }

    fn find_remote_origin(&self, id: OriginId) -> Option<OriginIndex> {
        self.origins.find(id).filter(|origin| *origin != OriginIndex::LOCAL)
    }

    fn find_or_insert_remote_origin(&mut self, id: OriginId) -> Result<OriginIndex, CloseReason> {
        match self.origins.find_or_insert(id)? {
            OriginIndex::LOCAL => Err(CloseReason::new(
                CloseCode::ProtocolViolation,
                format!("`origin` {id} of a path is its receiver"),
            )),
            origin => Ok(origin),
        }
    }

    fn limit_claims_version(&mut self, origin: OriginIndex, neighbour: NeighbourIndex, max_version: u64) {
        let version = self.neighbours[neighbour].get_claims_version(origin).min(max_version);
        self.neighbours[neighbour].set_claims_version(origin, version);
        self.update_claims_request(origin, neighbour);
    }

    fn replace_path(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        path: Option<ReceivedPath>,
    ) {
        let previous = self.neighbours[neighbour].get_path(origin);
        let has_same_hops = previous.zip(path).is_some_and(|(previous, path)| {
            self.hop_table.get(previous.hops).is_advertised_like(self.hop_table.get(path.hops))
        });
        self.neighbours[neighbour].set_path(origin, path);
        if let Some(path) = path {
            self.hop_table.retain(path.hops);
        }
        if let Some(previous) = previous {
            self.hop_table.release(previous.hops);
        }
        let is_worse = previous.is_some_and(|previous| path.is_none_or(|path| path.cost > previous.cost));
        self.select_path(now, origin, Some(PathChange { neighbour, is_worse, has_new_hops: !has_same_hops }));
        match is_worse && self.has_hold_down(origin) {
            true => self.delay_offer(now, origin, neighbour),
            false => self.reconcile_advertisement(now, origin, neighbour),
        }
    }
}
