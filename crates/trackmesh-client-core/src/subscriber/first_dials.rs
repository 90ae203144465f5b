//! The first dial of each of a client's relays. Until all have ended, a listing may be that of an isolated relay (L5).

use std::collections::BTreeSet;

use crate::context::Context;
use crate::{SessionOptions, Timestamp};

#[derive(Debug, Default)]
pub(super) struct FirstDials {
    relay_count: usize,
    /// The indexes of the relays that have answered, or closed a session.
    ended: BTreeSet<usize>,
    /// A relay that has done neither by this time does not count.
    deadline: Option<Timestamp>,
}

impl FirstDials {
    pub fn handle_established(&mut self, context: &Context, options: &SessionOptions) {
        self.relay_count = options.relay_count;
        self.deadline.get_or_insert(context.now + context.timers.unusable_timeout);
        self.record_end(options.relay_index);
    }

    pub fn record_end(&mut self, relay_index: usize) {
        self.ended.insert(relay_index);
    }

    pub fn is_pending(&self, now: Timestamp) -> bool {
        self.ended.len() < self.relay_count && self.deadline.is_some_and(|time| now < time)
    }
}
