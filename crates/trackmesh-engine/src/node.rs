//! The state that the engine shares with its role.

use std::collections::VecDeque;

use crate::context::Context;
use crate::handoff::Mailbox;
use crate::session::SessionTable;
use crate::slot::Slot;
use crate::{CloseReason, SessionEvent, SessionId, Timers, Timestamp};

pub struct Node {
    pub context: Context,
    pub sessions: SessionTable,
    pub events: VecDeque<SessionEvent>,
    /// Sessions that the role has asked to close.
    pub pending_closes: Vec<(SessionId, CloseReason)>,
    pub mailbox: Mailbox,
}

impl Node {
    pub fn new(context: Context) -> Self {
        let (sessions, events, pending_closes, mailbox) = Default::default();
        Self { context, sessions, events, pending_closes, mailbox }
    }

    #[inline]
    pub fn now(&self) -> Timestamp {
        self.context.now
    }

    #[inline]
    pub fn timers(&self) -> &Timers {
        &self.context.timers
    }

    /// Returns the slot of a session that is still open.
    #[inline]
    pub fn find_slot(&self, id: SessionId) -> Option<Slot> {
        Some(Slot::from(id)).filter(|slot| self.sessions.get(*slot).is_some_and(|session| session.id == id))
    }
}
