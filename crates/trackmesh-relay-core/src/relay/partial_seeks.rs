//! A client's `SEEK` of a track that several origins offer without a live publisher (D10).
//!
//! Each has only the records that it had from the publisher, so all are asked, and their answers are combined.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::inbound_state::{InboundState, SelectedRoute};
use crate::context::Context;
use crate::store::TrackId;
use crate::wire::{JoinPoint, Query, QueryBody, RouteState};
use crate::{OriginId, Scope, Seq, SessionId, Timestamp};

/// A further `SEEK` is dropped, and its client repeats it.
const MAX_PARTIAL_SEEKS: usize = 65_536;

/// The client, the track and the `query_id`.
type SeekKey = (SessionId, TrackId, u64);

#[derive(Debug, Default)]
pub(super) struct PartialSeeks {
    seeks: BTreeMap<SeekKey, PartialSeek>,
    next_expiry_at: Timestamp,
}

#[derive(Debug, Default)]
struct PartialSeek {
    sent_at: Timestamp,
    answered_origins: SmallVec<[OriginId; 2]>,
    /// The best `start` so far, and its `is_retained`.
    position: Option<(JoinPoint, bool)>,
    end_seq: Seq,
}

/// Lists the origins of track `id` in `scope`, each with its route unless this relay answers from its own cache.
/// It is empty if there is only one, or if a publisher is known to be sending.
pub(super) fn list_partial_origins(
    inbound_state: &InboundState,
    id: TrackId,
    scope: Scope,
) -> BTreeMap<OriginId, Option<SelectedRoute>> {
    let mut origins = BTreeMap::new();
    let scopes = [scope];
    if inbound_state.store[id].origins.len() > 1
        && inbound_state.iter_accepted_routes(id, &scopes).all(|route| route.state <= RouteState::Stalled)
    {
        origins.extend(inbound_state.is_local(id).then_some((inbound_state.local_origin, None)));
        origins
            .extend(inbound_state.iter_accepted_routes(id, &scopes).map(|route| (route.origin, Some(route))));
    }
    if origins.len() > 1 { origins } else { BTreeMap::new() }
}

impl PartialSeeks {
    /// Starts to collect the answers for `key`. Returns false if there is no capacity for that.
    pub fn try_insert(&mut self, context: &Context, key: SeekKey) -> bool {
        let timeout = context.timers.retention / 2;
        if context.now >= self.next_expiry_at {
            self.seeks.retain(|_, seek| context.now < seek.sent_at + timeout);
            self.next_expiry_at = context.now + timeout;
        }
        let has_capacity = self.seeks.len() < MAX_PARTIAL_SEEKS;
        if has_capacity {
            self.seeks.entry(key).or_default().sent_at = context.now;
        }
        has_capacity
    }

    /// Combines `answer` with the earlier ones to the client on `session`, whose route has `scope`. Returns whether
    /// every origin has answered.
    pub fn try_complete(
        &mut self,
        inbound_state: &InboundState,
        (session, scope): (SessionId, Scope),
        id: TrackId,
        answer: &mut Query,
    ) -> bool {
        let QueryBody::Position { start, is_retained, end_seq, .. } = &mut answer.body else { return true };
        let (key, origins) = ((session, id, answer.query_id), list_partial_origins(inbound_state, id, scope));
        let Some(seek) = self.seeks.get_mut(&key) else {
            // An origin that has appeared since the question may have what this one lacks.
            let is_negative = !*is_retained || *end_seq == Seq::ZERO;
            return !is_negative || origins.is_empty() || inbound_state.store[id].known_end == Seq::ZERO;
        };
        // The latest retained group is nearest to the target. If no origin has one, the oldest group is the answer.
        let positions = seek.position.into_iter().chain([(*start, *is_retained)]);
        let retained = positions.clone().filter(|position| position.1).max_by_key(|position| position.0.seq);
        seek.position = retained.or(positions.min_by_key(|position| position.0.seq));
        seek.end_seq = seek.end_seq.max(*end_seq);
        let origin = answer.scope.get_origin().unwrap_or(inbound_state.local_origin);
        if origins.contains_key(&origin) && !seek.answered_origins.contains(&origin) {
            seek.answered_origins.push(origin);
        }
        // If a publisher has returned since the question, the client asks again.
        let is_complete =
            !origins.is_empty() && origins.keys().all(|origin| seek.answered_origins.contains(origin));
        if is_complete && let Some(position) = seek.position {
            ((*start, *is_retained), *end_seq) = (position, seek.end_seq);
        }
        if is_complete || origins.is_empty() {
            self.seeks.remove(&key);
        }
        is_complete
    }
}
