//! The routes of one track in one direction of a session.

use crate::InterestClass;
use crate::collections::CompactList;
use crate::wire::RouteState;
use crate::{Alias, Epoch, Scope};
use std::time::Duration;

/// Whether a route can be offered downstream (E7).
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Availability {
    /// It is withdrawn wherever it is announced.
    Gone,
    /// It has no publisher. It is announced as such, for the readers that lack its last records.
    Detached,
    /// An upstream may yet list it. It stays announced, and is not announced anew.
    Pending,
    Stalled,
    Held,
    Live,
}

impl Availability {
    /// Returns the state in which a covered route is announced, if it is.
    pub fn to_announced_state(self) -> Option<RouteState> {
        match self {
            Self::Live => Some(RouteState::Live),
            Self::Held => Some(RouteState::Held),
            Self::Stalled => Some(RouteState::Stalled),
            Self::Detached => Some(RouteState::Detached),
            Self::Gone | Self::Pending => None,
        }
    }
}

impl From<RouteState> for Availability {
    fn from(state: RouteState) -> Self {
        match state {
            RouteState::Live => Self::Live,
            RouteState::Held => Self::Held,
            RouteState::Stalled => Self::Stalled,
            RouteState::Detached => Self::Detached,
            RouteState::Parked => Self::Gone,
        }
    }
}

/// What identifies a route to both ends of a session.
#[derive(Clone, Copy)]
pub struct RouteKey {
    pub scope: Scope,
    pub alias: Alias,
    pub epoch: Epoch,
}

impl RouteKey {
    /// Folds the fields through the SplitMix64 finaliser, as `docs/protocol.md` specifies.
    pub(super) fn compute_hash(self) -> u64 {
        [self.scope.0, self.alias.0, self.epoch.0].into_iter().fold(0, |hash: u64, field| {
            let hash = (hash ^ field).wrapping_add(0x9e37_79b9_7f4a_7c15);
            let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            hash ^ hash >> 31
        })
    }
}

/// A track has several routes on a session only if it has several origins (L5), or several classes cover it.
#[derive(Debug, Default)]
pub struct Routes(CompactList<(Scope, RouteState)>);

impl Routes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn get(&self, scope: impl Into<Scope>) -> Option<RouteState> {
        let scope = scope.into();
        self.0.iter().find(|route| route.0 == scope).map(|route| route.1)
    }

    pub fn is_active(&self, scope: impl Into<Scope>) -> bool {
        self.get(scope).is_some_and(RouteState::is_active)
    }

    #[inline]
    pub fn has_active(&self) -> bool {
        self.0.iter().any(|route| route.1.is_active())
    }

    /// Returns whether some route carries live records.
    #[inline]
    pub fn has_live_stream(&self) -> bool {
        self.iter_live_scopes().next().is_some()
    }

    /// Iterates over the scopes of the routes that carry live records.
    #[inline]
    pub fn iter_live_scopes(&self) -> impl Iterator<Item = Scope> {
        self.0
            .iter()
            .filter(|(scope, state)| state.has_live_records() && scope.has_records())
            .map(|route| route.0)
    }

    /// Returns the `max_lag` of the most demanding active route.
    pub fn get_max_lag(&self) -> Duration {
        let classes =
            self.iter_active().map(|(scope, _)| scope.get_class()).filter(|class| class.has_records());
        classes.map(InterestClass::get_max_lag).max().unwrap_or(Duration::MAX)
    }

    pub fn has_parked(&self) -> bool {
        self.0.iter().any(|route| route.1 == RouteState::Parked)
    }

    pub fn iter_parked(&self) -> impl Iterator<Item = Scope> {
        self.0.iter().filter(|(_, state)| !state.is_active()).map(|route| route.0)
    }

    pub fn find_parked(&self) -> Option<Scope> {
        self.iter_parked().next()
    }

    /// Iterates over the active routes, the most recently announced last.
    pub fn iter_active(&self) -> impl Iterator<Item = (Scope, RouteState)> {
        self.0.iter().copied().filter(|route| route.1.is_active())
    }

    /// Sets or removes the route of `origin`, and returns its previous state.
    pub(super) fn replace(&mut self, scope: Scope, state: Option<RouteState>) -> Option<RouteState> {
        let previous = self.0.remove_first(|route| route.0 == scope);
        if let Some(state) = state {
            self.0.push((scope, state));
        }
        previous.map(|route| route.1)
    }
}
