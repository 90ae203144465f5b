//! Builds routing messages from the current state, so that queued changes coalesce.

use rustc_hash::FxHashMap;

use super::Router;
use super::claims::{MAX_CLAIM_BYTES, count_claim_bytes};
use super::hops::HopList;
use super::message::{ClaimSuffix, Entry};
use super::metrics::Counter;
use super::neighbour::Flag;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::wire::Writer;
use crate::{Prefix, SessionId, Timestamp};

/// Exceeds one entry of each type, without the prefixes of `CLAIMS`.
const MAX_FIXED_ENTRY_BYTES: usize = 512;
const _: () = assert!(MAX_FIXED_ENTRY_BYTES + MAX_CLAIM_BYTES <= MAX_MESSAGE_BYTES);

/// The receiver applies a message at once, so this bounds its call.
const MAX_MESSAGE_ORIGINS: usize = 64;
const MAX_LARGE_TABLE_MESSAGE_ORIGINS: usize = 24;
/// The default cost. A costlier link may be so long that a request would delay a new track.
const MAX_SHORT_LINK_COST: u32 = 10;

/// The `hops_index` of each list in one message.
type HopsIndexes = FxHashMap<HopList, u64>;

impl Router {
    /// Returns a session that has gained output. Call [`Self::encode_message`] until it returns false.
    pub fn poll_writable(&mut self) -> Option<SessionId> {
        self.neighbours.pop_writable()
    }

    /// Appends one message body of at most [`MAX_MESSAGE_BYTES`]. Returns false if nothing is due.
    pub fn encode_message(&mut self, now: Timestamp, session: SessionId, body: &mut Vec<u8>) -> bool {
        let neighbour = self.neighbours.find(session).filter(|index| self.neighbours[*index].has_output());
        let Some(neighbour) = neighbour else { return false };
        let (start, mut hops_indexes) = (body.len(), HopsIndexes::default());
        if let Some(nonce) = self.neighbours[neighbour].due_ping.take() {
            Entry::Ping { nonce }.encode(body);
        }
        if let Some(nonce) = self.neighbours[neighbour].due_pong.take() {
            Entry::Pong { nonce }.encode(body);
        }
        self.encode_digest(now, neighbour, body);
        self.encode_filter(neighbour, body);
        let max_origin_count =
            if self.has_large_table() { MAX_LARGE_TABLE_MESSAGE_ORIGINS } else { MAX_MESSAGE_ORIGINS };
        let mut origin_count = 0;
        loop {
            if let Some(version) = self.neighbours[neighbour].pop_marker() {
                Entry::FilterMarker { version }.encode(body);
            }
            if self.neighbours[neighbour].initial_origin_count.take_if(|count| *count == 0).is_some() {
                Entry::TableEnd.encode(body);
            }
            let Some(origin) = self.neighbours[neighbour].peek_queue() else { break };
            let cost = self.get_advertisement(origin).get_cost_for(neighbour, &self.neighbours[neighbour]);
            let are_claims_due = cost.is_some() && self.are_claims_due(now, origin, neighbour);
            let claim_bytes = if are_claims_due {
                count_claim_bytes(self.get_unnamed_claims(origin, neighbour))
            } else {
                0
            };
            let entry_start = body.len();
            if origin_count == max_origin_count
                || entry_start - start + MAX_FIXED_ENTRY_BYTES + claim_bytes > MAX_MESSAGE_BYTES
            {
                break;
            }
            self.encode_advertisement(origin, neighbour, cost, are_claims_due, &mut hops_indexes, body);
            if are_claims_due {
                self.encode_claims(now, origin, neighbour, body);
            }
            self.encode_requests(origin, neighbour, body);
            self.neighbours[neighbour].replace_flag(origin, Flag::ClaimsDue, false);
            self.neighbours[neighbour].replace_flag(origin, Flag::AwaitsClaims, false);
            self.neighbours[neighbour].pop_queue();
            self.remove_unused_row(neighbour, origin);
            origin_count += usize::from(body.len() > entry_start);
        }
        let byte_count = body.len() - start;
        self.counters.add(Counter::RoutingBytesSent, byte_count as u64);
        self.counters.add(Counter::RoutingMessagesSent, (byte_count > 0).into());
        byte_count > 0
    }

    /// Returns the claims that follow the highest version that either end has named to the other.
    fn get_unnamed_claims(&self, origin: OriginIndex, neighbour: NeighbourIndex) -> &[Prefix] {
        self.origins[origin].claims.get_suffix(self.neighbours[neighbour].get_claims_version(origin))
    }

    /// Returns whether claims follow the path. An initial table has only the local ones, and so has a flood on a
    /// short link: its receiver needs them from only one of its neighbours.
    fn are_claims_due(&self, now: Timestamp, origin: OriginIndex, index: NeighbourIndex) -> bool {
        let neighbour = &self.neighbours[index];
        let has_exchanged_tables = neighbour.has_received_table && neighbour.initial_origin_count.is_none();
        let is_pushed = (has_exchanged_tables || neighbour.has_flag(origin, Flag::ClaimsDue))
            && (neighbour.link_cost > MAX_SHORT_LINK_COST || neighbour.push_allowance.has_capacity(now));
        (is_pushed || origin == OriginIndex::LOCAL || neighbour.has_flag(origin, Flag::AwaitsClaims))
            && !self.get_unnamed_claims(origin, index).is_empty()
    }

    /// Returns the `hops_index` of the selected path, and defines it on first use in the message.
    fn encode_hops(
        &self,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        hops_indexes: &mut HopsIndexes,
        body: &mut Vec<u8>,
    ) -> u64 {
        let mut list = self.get_selected_path(origin).map_or_else(HopList::default, |(next_hop, path)| {
            self.hop_table.get(path.hops).prepend_hop(self.neighbours[next_hop].tag)
        });
        if self.neighbours[neighbour].is_edge {
            list.tags.clear();
        }
        let next_index = hops_indexes.len() as u64;
        *hops_indexes.entry(list).or_insert_with_key(|list| {
            Entry::Hops(list.clone()).encode(body);
            next_index
        })
    }

    /// Encodes the due path, or a retraction if `cost` is `None`.
    fn encode_advertisement(
        &mut self,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        cost: Option<u64>,
        are_claims_due: bool,
        hops_indexes: &mut HopsIndexes,
        body: &mut Vec<u8>,
    ) {
        let state = &self.origins[origin];
        let is_path_due = self.neighbours[neighbour].replace_flag(origin, Flag::PathDue, false);
        let was_advertised =
            self.neighbours[neighbour].replace_flag(origin, Flag::Advertised, cost.is_some());
        let Some(cost) = cost else {
            if was_advertised {
                Entry::Retract { origin: state.id, dropped_version: state.dropped_version }.encode(body);
                self.counters.increment(Counter::PathRetractionsSent);
            }
            return;
        };
        let version = state.claims.get_version();
        let is_version_due =
            !are_claims_due && self.neighbours[neighbour].get_claims_version(origin) < version;
        if is_path_due || !was_advertised || is_version_due {
            let hops_index = self.encode_hops(origin, neighbour, hops_indexes, body);
            // A version would make the receiver request the claims that follow.
            let claims_version = if are_claims_due { 0 } else { version };
            Entry::Path { origin: state.id, seqno: state.seqno, cost, hops_index, claims_version }
                .encode(body);
            self.neighbours[neighbour].raise_claims_version(origin, claims_version);
            self.counters.increment(Counter::PathUpdatesSent);
            if state.seqno >= state.inbound_request_seqno {
                self.neighbours[neighbour].replace_flag(origin, Flag::AwaitsSeqno, false);
            }
        }
    }

    fn encode_claims(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        neighbour: NeighbourIndex,
        body: &mut Vec<u8>,
    ) {
        let (state, prefixes) = (&self.origins[origin], self.get_unnamed_claims(origin, neighbour));
        let mut encoded_prefixes = Vec::with_capacity(count_claim_bytes(prefixes));
        prefixes.iter().for_each(|prefix| encoded_prefixes.write_text(prefix.as_str()));
        let suffix = ClaimSuffix {
            relay_id: state.relay_id.as_ref().expect("an origin with claims has a relay id").as_str(),
            base: state.claims.get_base(),
            start_index: (state.claims.get_prefixes().len() - prefixes.len()) as u16,
            prefix_count: prefixes.len() as u16,
            encoded_prefixes: encoded_prefixes.into(),
        };
        let (start, neighbour) = (body.len(), &mut self.neighbours[neighbour]);
        Entry::Claims { origin: state.id, suffix }.encode(body);
        neighbour.raise_claims_version(origin, state.claims.get_version());
        if origin != OriginIndex::LOCAL && !neighbour.has_flag(origin, Flag::AwaitsClaims) {
            neighbour.push_allowance.spend(now, origin, body.len() - start);
        }
        self.counters.increment(Counter::ClaimUpdatesSent);
    }

    /// Encodes the due requests for which `neighbour` is still the target.
    fn encode_requests(&mut self, origin: OriginIndex, index: NeighbourIndex, body: &mut Vec<u8>) {
        let (state, neighbour) = (&self.origins[origin], &mut self.neighbours[index]);
        let is_due =
            neighbour.replace_flag(origin, Flag::SeqnoRequestDue, false) && state.cheapest == Some(index);
        let needs_feasibility = neighbour.replace_flag(origin, Flag::FeasibilityRequestDue, false);
        let feasible_seqno = neighbour
            .get_path(origin)
            .filter(|_| needs_feasibility)
            .map(|path| state.compute_feasible_seqno(path.cost));
        if let Some(seqno) = is_due.then_some(state.outbound_request_seqno).max(feasible_seqno) {
            Entry::SeqnoRequest { origin: state.id, seqno, is_optional: !is_due }.encode(body);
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
