//! Delays a moq-transport client's resets of the gateway's requests.
//!
//! Over QMux, the moq crates reset a `FETCH` once they have sent its whole answer, because they take the end of its data
//! stream for an error. A reset that is received together with that answer would discard it.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

/// Bounds the time in which the MoQ library reads the messages that precede a reset.
const RESET_DELAY: Duration = Duration::from_secs(1);
/// The low two bits of the id of a bidirectional stream that the server has opened.
const REQUEST_STREAM_TYPE: u64 = 1;
/// Exceeds the requests that the gateway has open. Further resets are not delayed.
const MAX_DELAYED_RESETS: usize = 4096;

/// Oldest first.
#[derive(Default)]
pub(super) struct DelayedResets(VecDeque<(Pin<Box<Sleep>>, Vec<u8>)>);

impl DelayedResets {
    /// Returns whether `record`, which resets stream `stream_id`, is delayed.
    pub(super) fn delay_reset(&mut self, stream_id: u64, record: &[u8]) -> bool {
        let is_delayed = stream_id % 4 == REQUEST_STREAM_TYPE && self.0.len() < MAX_DELAYED_RESETS;
        // The copy frees the read buffer that `record` shares.
        self.0.extend(is_delayed.then(|| (Box::pin(sleep(RESET_DELAY)), record.to_vec())));
        is_delayed
    }

    /// Returns a record that is due, or registers `context` for the next.
    pub(super) fn take_due_reset(&mut self, context: &mut Context<'_>) -> Option<Vec<u8>> {
        self.0.pop_front_if(|(timer, _)| timer.as_mut().poll(context).is_ready()).map(|(_, record)| record)
    }
}
