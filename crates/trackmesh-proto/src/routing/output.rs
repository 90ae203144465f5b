//! Decides which neighbours are told of a path (R4), and builds messages from the current state.

use rustc_hash::FxHashMap;

use super::Router;
use super::claims::{MAX_CLAIM_BYTES, count_claim_bytes};
use super::hops::{HopList, HopListId};
use super::message::{ClaimSuffix, Entry, MAX_COST};
use super::metrics::Counter;
use super::neighbour::{Flag, Neighbour, NeighbourIndex};
use super::origin::OriginIndex;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::wire::Writer;
use crate::{OriginId, Prefix, SessionId, Timestamp};

/// Exceeds one entry of each type, without the prefixes of `CLAIMS`.
const MAX_FIXED_ENTRY_BYTES: usize = 512;
const _: () = assert!(MAX_FIXED_ENTRY_BYTES + MAX_CLAIM_BYTES <= MAX_MESSAGE_BYTES);

/// The `hops_index` of each list in one message, by next hop and the list that it advertised.
type HopsIndexes = FxHashMap<Option<(NeighbourIndex, HopListId)>, u64>;

/// The path that this relay advertises for one origin.
#[derive(Clone, Copy)]
struct Advertisement {
    origin: OriginIndex,
    origin_id: OriginId,
    next_hop: Option<NeighbourIndex>,
    /// `None` if there is no path to advertise.
    cost: Option<u64>,
}

impl Advertisement {
    /// Returns the cost to advertise to `neighbour`, or `None` if it has no use for the path (R4).
    fn get_cost_for(self, index: NeighbourIndex, neighbour: &Neighbour) -> Option<u64> {
        self.cost.filter(|cost| {
            self.next_hop != Some(index)
                && neighbour.origin != self.origin_id
                && neighbour.get_path(self.origin).is_none_or(|path| path.cost >= *cost)
        })
    }

    /// Returns whether `neighbour` lacks a path that it should have, or the reverse.
    fn is_inconsistent_with(self, index: NeighbourIndex, neighbour: &Neighbour) -> bool {
        self.get_cost_for(index, neighbour).is_some() != neighbour.has_flag(self.origin, Flag::Advertised)
    }
}

impl Router {
    /// Returns a session that has gained output. Call [`Self::encode_message`] until it returns false.
    pub fn poll_writable(&mut self) -> Option<SessionId> {
        self.neighbours.pop_writable()
    }

    /// Appends one message body of at most [`MAX_MESSAGE_BYTES`]. Returns false if nothing is due.
    pub fn encode_message(&mut self, _now: Timestamp, session: SessionId, body: &mut Vec<u8>) -> bool {
        let neighbour = self.neighbours.find(session).filter(|index| self.neighbours[*index].has_output());
        let Some(neighbour) = neighbour else { return false };
        let (start, mut hops_indexes) = (body.len(), HopsIndexes::default());
        loop {
            if self.neighbours[neighbour].initial_origin_count.take_if(|count| *count == 0).is_some() {
                Entry::TableEnd.encode(body);
            }
            let Some(origin) = self.neighbours[neighbour].peek_queue() else { break };
            let cost = self.get_advertisement(origin).get_cost_for(neighbour, &self.neighbours[neighbour]);
            let claim_bytes = cost.map_or(0, |_| count_claim_bytes(self.get_due_claims(origin, neighbour)));
            if body.len() - start + MAX_FIXED_ENTRY_BYTES + claim_bytes > MAX_MESSAGE_BYTES {
                break;
            }
            let state = &mut self.neighbours[neighbour];
            let is_path_due = state.replace_flag(origin, Flag::PathDue, false);
            let was_advertised = state.replace_flag(origin, Flag::Advertised, cost.is_some());
            if let Some(cost) = cost {
                // The version in a path would cause a request for the claims that follow it.
                let version = self.origins[origin].claims.get_version();
                if is_path_due || !was_advertised {
                    let hops_index = self.encode_hops(origin, &mut hops_indexes, body);
                    self.encode_path(
                        origin,
                        neighbour,
                        cost,
                        hops_index,
                        if claim_bytes > 0 { 0 } else { version },
                        body,
                    );
                }
                if claim_bytes > 0 {
                    self.encode_claims(origin, neighbour, body);
                }
                self.neighbours[neighbour].raise_claims_version(origin, version);
            } else if was_advertised {
                Entry::Retract { origin: self.origins[origin].id }.encode(body);
                self.counters.increment(Counter::PathRetractionsSent);
            }
            self.encode_requests(origin, neighbour, body);
            self.neighbours[neighbour].replace_flag(origin, Flag::ClaimsDue, false);
            self.neighbours[neighbour].pop_queue();
        }
        let byte_count = body.len() - start;
        self.counters.add(Counter::RoutingBytesSent, byte_count as u64);
        self.counters.add(Counter::RoutingMessagesSent, (byte_count > 0).into());
        byte_count > 0
    }

    /// Queues the changed path for each neighbour that has the previous one, or can use the new one.
    pub(super) fn advertise_path(&mut self, origin: OriginIndex) {
        let advertisement = self.get_advertisement(origin);
        self.neighbours.broadcast_output(origin, Flag::PathDue, |index, neighbour| {
            neighbour.has_flag(origin, Flag::Advertised)
                || advertisement.get_cost_for(index, neighbour).is_some()
        });
    }

    /// Queues a change of seqno alone, for the neighbours that requested it (R4).
    pub(super) fn advertise_seqno(&mut self, origin: OriginIndex) {
        self.neighbours.broadcast_output(origin, Flag::PathDue, |_, neighbour| {
            neighbour.has_flag(origin, Flag::AwaitsSeqno)
        });
    }

    /// Queues changed claims. The first claim also starts advertising the path, and the last ends it.
    pub(super) fn advertise_claims(&mut self, origin: OriginIndex) {
        let advertisement = self.get_advertisement(origin);
        self.neighbours.broadcast_output(origin, Flag::ClaimsDue, |_, neighbour| {
            neighbour.has_flag(origin, Flag::Advertised)
        });
        self.neighbours.broadcast_output(origin, Flag::PathDue, |index, neighbour| {
            advertisement.is_inconsistent_with(index, neighbour)
        });
    }

    /// Queues every path to a remote origin, after a change that affects them all.
    pub(super) fn advertise_transit_paths(&mut self, now: Timestamp) {
        for origin in self.origins.list_indexes().into_iter().filter(|origin| *origin != OriginIndex::LOCAL) {
            self.select_path(now, origin, None);
            self.advertise_path(origin);
        }
    }

    /// Queues the path or its retraction, if R4 now gives a different result for `neighbour`.
    pub(super) fn reconcile_advertisement(&mut self, origin: OriginIndex, neighbour: NeighbourIndex) {
        if self.get_advertisement(origin).is_inconsistent_with(neighbour, &self.neighbours[neighbour]) {
            self.neighbours.queue_output(neighbour, origin, Flag::PathDue);
        }
    }

    fn get_advertisement(&self, origin: OriginIndex) -> Advertisement {
        let state = &self.origins[origin];
        let cost = match state.next_hop {
            _ if state.claims.is_empty() => None,
            Some(_) if self.is_transit_enabled => {
                Some((state.distance + u64::from(self.transit_cost)).min(MAX_COST))
            }
            _ => (origin == OriginIndex::LOCAL).then_some(0),
        };
        Advertisement { origin, origin_id: state.id, next_hop: state.next_hop, cost }
    }

    /// Returns the claims to send with a path. An initial table has none: its receiver typically
    /// has them already, and otherwise needs them from only one of its neighbours.
    fn get_due_claims(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> &[Prefix] {
        let neighbour = &self.neighbours[neighbour];
        let has_exchanged_tables = neighbour.has_received_table && neighbour.initial_origin_count.is_none();
        if !has_exchanged_tables && !neighbour.has_flag(origin, Flag::ClaimsDue) {
            return &[];
        }
        self.origins[origin].claims.get_suffix(neighbour.get_claims_version(origin))
    }

    /// Returns the `hops_index` of the selected path, and defines it on first use in the message.
    fn encode_hops(&self, origin: OriginIndex, hops_indexes: &mut HopsIndexes, body: &mut Vec<u8>) -> u64 {
        let source = self.get_selected_path(origin).map(|(next_hop, path)| (next_hop, path.hops));
        let next_index = hops_indexes.len() as u64;
        *hops_indexes.entry(source).or_insert_with(|| {
            let list = source.map_or_else(HopList::default, |(next_hop, hops)| {
                self.hop_table.get(hops).prepend_hop(self.neighbours[next_hop].tag)
            });
            Entry::Hops(list).encode(body);
            next_index
        })
    }

    fn encode_path(
        &mut self,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        cost: u64,
        hops_index: u64,
        claims_version: u64,
        body: &mut Vec<u8>,
    ) {
        let state = &self.origins[origin];
        Entry::Path { origin: state.id, seqno: state.seqno, cost, hops_index, claims_version }.encode(body);
        self.counters.increment(Counter::PathUpdatesSent);
        if state.seqno >= state.inbound_request_seqno {
            self.neighbours[neighbour].replace_flag(origin, Flag::AwaitsSeqno, false);
        }
    }

    fn encode_claims(&mut self, origin: OriginIndex, neighbour: NeighbourIndex, body: &mut Vec<u8>) {
        let (state, prefixes) = (&self.origins[origin], self.get_due_claims(origin, neighbour));
        let mut encoded_prefixes = Vec::with_capacity(count_claim_bytes(prefixes));
        prefixes.iter().for_each(|prefix| encoded_prefixes.write_text(prefix.as_str()));
        let suffix = ClaimSuffix {
            relay_id: state.relay_id.as_ref().expect("an origin with claims has a relay id").as_str(),
            base: state.claims.get_base(),
            start_index: (state.claims.get_prefixes().len() - prefixes.len()) as u16,
            prefix_count: prefixes.len() as u16,
            encoded_prefixes: encoded_prefixes.into(),
        };
        Entry::Claims { origin: state.id, suffix }.encode(body);
        self.counters.increment(Counter::ClaimUpdatesSent);
    }

    /// Encodes the due requests for which `neighbour` is still the target.
    fn encode_requests(&mut self, origin: OriginIndex, index: NeighbourIndex, body: &mut Vec<u8>) {
        let (state, neighbour) = (&self.origins[origin], &mut self.neighbours[index]);
        if neighbour.replace_flag(origin, Flag::SeqnoRequestDue, false) && state.cheapest == Some(index) {
            Entry::SeqnoRequest { origin: state.id, seqno: state.outbound_request_seqno }.encode(body);
            self.counters.increment(Counter::SeqnoRequestsSent);
        }
        if neighbour.replace_flag(origin, Flag::ClaimsRequestDue, false) && state.claims_source == Some(index)
        {
            Entry::ClaimsRequest { origin: state.id, claims_version: state.claims.get_version() }
                .encode(body);
            self.counters.increment(Counter::ClaimRequestsSent);
        }
    }
}
