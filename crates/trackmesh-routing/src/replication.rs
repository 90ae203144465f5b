//! Replicates claims (R5): changes are pushed along advertised paths. In a flood, paths name only the version,
//! and a relay that lacks it, or the start of a list, requests it from one neighbour.

use std::time::Duration;

use super::claims::{MAX_CLAIM_BYTES, MAX_CLAIMS, MAX_TOTAL_CLAIMS, count_claim_bytes};
use super::local_claims::ClaimChange;
use super::message::ClaimSuffix;
use super::metrics::Counter;
use super::neighbour::Flag;
use super::neighbour_table::{NeighbourIndex, Urgency};
use super::origin::OriginIndex;
use super::{Router, RoutingEvent};
use crate::wire::{Reader, WireError};
use crate::{CloseCode, CloseReason, Prefix, RelayIdError, Timestamp};

/// Claim changes are forwarded at once at up to one per interval, and batched above that rate.
const PUSH_INTERVAL: Duration = Duration::from_millis(100);
pub const MAX_PUSH_BURST: u32 = 20;

/// A link pushes 2 KB of other origins' claims a second, which are about 25 origins. A relay with 20 neighbours
/// gets each pushed claim 20 times, and each requested one once.
const PUSH_TIME_PER_BYTE: Duration = Duration::from_micros(500);
const MAX_PUSH_DEBT: Duration = Duration::from_secs(1);

/// The token bucket of one link for claims that its neighbour has not requested.
#[derive(Default)]
pub struct PushAllowance {
    /// When the bucket is full again.
    refill_time: Timestamp,
    /// Further changes of the same origin are no flood, and are free.
    last_origin: Option<OriginIndex>,
}

impl PushAllowance {
    pub fn has_capacity(&self, now: Timestamp) -> bool {
        self.refill_time < now + MAX_PUSH_DEBT
    }

    pub fn spend(&mut self, now: Timestamp, origin: OriginIndex, byte_count: usize) {
        if self.last_origin.replace(origin).is_some_and(|last_origin| last_origin != origin) {
            let refill_time = self.refill_time.max(now) + PUSH_TIME_PER_BYTE * byte_count as u32;
            self.refill_time = refill_time.min(now + MAX_PUSH_DEBT * 2);
        }
    }
}

/// Limits the message rate while thousands of matches start, since every claim crosses every link.
#[derive(Default)]
pub struct ClaimPacer {
    /// When the whole burst is available again.
    refill_time: Timestamp,
    last_push_time: Option<Timestamp>,
}

impl ClaimPacer {
    /// Changes at one time share a message, so they count as one.
    fn admit_change(&mut self, now: Timestamp) -> Urgency {
        if self.last_push_time != Some(now) {
            if self.refill_time >= now + PUSH_INTERVAL * MAX_PUSH_BURST {
                return Urgency::Batched { now };
            }
            self.refill_time = self.refill_time.max(now) + PUSH_INTERVAL;
            self.last_push_time = Some(now);
        }
        Urgency::Immediate
    }
}

impl Router {
    pub(super) fn change_local_claims(&mut self, now: Timestamp, change: ClaimChange) {
        let origin = OriginIndex::LOCAL;
        let claims = &mut self.origins[origin].claims;
        if matches!(change, ClaimChange::Compact(_)) {
            self.counters.increment(Counter::ClaimCompactions);
        }
        let prefixes = match change {
            ClaimChange::Append(prefix) => vec![prefix],
            ClaimChange::Compact(set) | ClaimChange::Expire(set) => {
                claims.clear(origin, &mut self.claim_index, claims.get_version());
                set.iter().cloned().collect()
            }
        };
        let added_count = prefixes.len();
        claims.extend(origin, &mut self.claim_index, prefixes);
        if claims.is_empty() {
            self.origins[origin].dropped_version = claims.get_version();
        }
        self.propagate_claims(now, origin, added_count);
    }

    /// Applies `suffix` if it is newer than the stored list and leaves no hole in it.
    pub(super) fn apply_claims(
        &mut self,
        now: Timestamp,
        origin: OriginIndex,
        suffix: &ClaimSuffix<'_>,
    ) -> Result<(), CloseReason> {
        let state = &mut self.origins[origin];
        if suffix.get_version() <= state.claims.get_version() {
            self.counters.increment(Counter::ClaimUpdatesRedundant);
            return Ok(());
        }
        let is_same_list = suffix.base == state.claims.get_base();
        let retained = if is_same_list { state.claims.get_prefixes() } else { &[] };
        let Some(known_count) = retained.len().checked_sub(suffix.start_index.into()) else {
            self.counters.increment(Counter::ClaimUpdatesOutOfOrder);
            return Ok(());
        };
        let mut prefixes = decode_prefixes(suffix)?;
        prefixes.drain(..known_count);
        let sizes = [
            ("claims", retained.len() + prefixes.len(), MAX_CLAIMS),
            ("bytes of claims", count_claim_bytes(retained.iter().chain(&prefixes)), MAX_CLAIM_BYTES),
            ("claims of all origins", self.claim_index.len() + prefixes.len(), MAX_TOTAL_CLAIMS),
        ];
        if let Some((unit, size, limit)) = sizes.into_iter().find(|(_, size, limit)| size > limit) {
            let detail = format!("origin {} results in {size} {unit}, the limit is {limit}", state.id);
            return Err(CloseReason::new(CloseCode::TooManyPrefixes, detail));
        }
        if state.relay_id.is_none() {
            let to_reason =
                |error: RelayIdError| CloseReason::new(CloseCode::MalformedMessage, error.to_string());
            self.origins.set_relay_id(origin, suffix.relay_id.parse().map_err(to_reason)?);
            self.match_incarnation(origin);
        }
        let state = &mut self.origins[origin];
        if !is_same_list {
            state.claims.clear(origin, &mut self.claim_index, suffix.base);
        }
        let (is_first_update, added_count) = (state.claims.is_empty(), prefixes.len());
        state.claims.extend(origin, &mut self.claim_index, prefixes);
        if is_first_update {
            self.check_origin_id(now, origin);
        }
        self.propagate_claims(now, origin, added_count);
        Ok(())
    }

    /// Keeps one request outstanding while a usable neighbour has newer claims. Call it when the
    /// stored claims change, or the version or usability of `neighbour`.
    pub(super) fn update_claims_request(&mut self, origin: OriginIndex, neighbour: NeighbourIndex) {
        let source = match self.origins[origin].claims_source {
            None => self.has_newer_claims(origin, neighbour).then_some(neighbour),
            Some(source) if self.has_newer_claims(origin, source) => return,
            Some(_) => {
                self.claims_request_count -= 1;
                self.find_claims_source(origin)
                    .inspect(|_| self.counters.increment(Counter::ClaimRequestRetries))
            }
        };
        self.origins[origin].claims_source = source;
        if let Some(source) = source {
            self.claims_request_count += 1;
            self.neighbours.queue_output(source, origin, Flag::ClaimsRequestDue, Urgency::Immediate);
        }
    }

    /// As [`Self::update_claims_request`], after a change of any neighbours.
    pub(super) fn reselect_claims_source(&mut self, origin: OriginIndex) {
        if let Some(neighbour) =
            self.origins[origin].claims_source.or_else(|| self.find_claims_source(origin))
        {
            self.update_claims_request(origin, neighbour);
        }
    }

    fn find_claims_source(&self, origin: OriginIndex) -> Option<NeighbourIndex> {
        self.neighbours.iter_related(origin).find(|index| self.has_newer_claims(origin, *index))
    }

    fn has_newer_claims(&self, origin: OriginIndex, index: NeighbourIndex) -> bool {
        let neighbour = &self.neighbours[index];
        neighbour.is_usable
            && neighbour.get_claims_version(origin) > self.origins[origin].claims.get_version()
    }

    /// L3: an initial table counts once no claims are outstanding.
    pub(super) fn update_synced_neighbours(&mut self) {
        if self.claims_request_count == 0 {
            self.neighbours.mark_synced();
        }
    }

    fn propagate_claims(&mut self, now: Timestamp, origin: OriginIndex, added_count: usize) {
        let state = &self.origins[origin];
        let retained_count = state.claims.get_prefixes().len() - added_count;
        self.events.push_back(RoutingEvent::ClaimsChanged { origin: state.id, retained_count });
        let urgency = self.claim_pacer.admit_change(now);
        self.advertise_claims(origin, urgency);
        self.match_new_claims(origin, added_count);
    }
}

fn decode_prefixes(suffix: &ClaimSuffix<'_>) -> Result<Vec<Prefix>, WireError> {
    let mut reader = Reader::new(&suffix.encoded_prefixes);
    let prefixes = (0..suffix.prefix_count).map(|_| reader.read_path()).collect::<Result<_, _>>()?;
    reader.finish()?;
    Ok(prefixes)
}
