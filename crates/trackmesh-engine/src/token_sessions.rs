//! The sessions of each token that has a `max_sessions` claim, on a relay or a gateway (`journal/token-limits.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

/// Bounds the work of one refusal. A token with more sessions has room again when a dead one times out.
const MAX_RIVALS: usize = 64;

/// A token's `max_sessions` claim.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct SessionLimit {
    /// Equal for all copies of the token.
    pub token_key: u64,
    pub max_sessions: NonZeroU32,
}

/// A session that a new one may replace, if it turns out to be dead.
#[derive(Clone, Copy, Debug)]
pub struct Rival<Id> {
    pub id: Id,
    pub is_same_client: bool,
}

/// A *client key* is a number that a client's next session is likely to have again, or 0.
#[derive(Debug)]
pub struct TokenSessions<Id> {
    /// By token key, each with its client key.
    tokens: BTreeMap<u64, BTreeSet<(u64, Option<Id>)>>,
    /// The token key and the client key of each session.
    keys: BTreeMap<Id, (u64, u64)>,
}

impl<Id> Default for TokenSessions<Id> {
    fn default() -> Self {
        Self { tokens: BTreeMap::new(), keys: BTreeMap::new() }
    }
}

impl<Id: Copy + Ord> TokenSessions<Id> {
    /// Returns nothing if the token has room for session `id`, or already has it. Those of the same client are first.
    pub fn list_rivals(&self, limit: SessionLimit, client_key: u64, id: Id) -> Vec<Rival<Id>> {
        let is_counted = self.keys.get(&id).is_some_and(|(token_key, _)| *token_key == limit.token_key);
        let sessions = self.tokens.get(&limit.token_key);
        let Some(sessions) =
            sessions.filter(|sessions| !is_counted && sessions.len() >= limit.max_sessions.get() as usize)
        else {
            return Vec::new();
        };
        let start = (client_key, None);
        let entries = sessions.range(start..).chain(sessions.range(..start)).take(MAX_RIVALS);
        entries
            .filter_map(|&(key, id)| Some(Rival { id: id?, is_same_client: key != 0 && key == client_key }))
            .collect()
    }

    /// Counts session `id` for the token of `limit`, and for no other.
    pub fn insert_session(&mut self, limit: SessionLimit, client_key: u64, id: Id) {
        self.remove_session(id);
        self.tokens.entry(limit.token_key).or_default().insert((client_key, Some(id)));
        self.keys.insert(id, (limit.token_key, client_key));
    }

    pub fn remove_session(&mut self, id: Id) {
        let Some((token_key, client_key)) = self.keys.remove(&id) else { return };
        let sessions = self.tokens.get_mut(&token_key).expect("both maps have each session");
        sessions.remove(&(client_key, Some(id)));
        if sessions.is_empty() {
            self.tokens.remove(&token_key);
        }
    }
}
