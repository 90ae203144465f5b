//! Resets the group streams that a slow moq-transport viewer has fallen behind on. The MoQ library would keep them all.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use moq_net::web_transport_trait::SendStream;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

use crate::ietf::wire::Draft;
use crate::load::Traffic;

/// How long a group is still sent once a later one has begun. The protocol has no max age, and this is the moq crates' default.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
/// The reset code of that name, in every draft.
const DELIVERY_TIMEOUT_CODE: u32 = 2;

/// It is set when a later group begins.
type Deadline = SetOnce<Instant>;

/// The groups of one session.
pub(crate) struct GroupExpiry {
    draft: Draft,
    traffic: Arc<Traffic>,
    /// The newest open group of each track, by alias, with its deadline.
    newest_groups: Mutex<HashMap<u64, (u64, Weak<Deadline>)>>,
}

/// A stream that the MoQ library writes.
pub(crate) struct ExpiringStream<W> {
    inner: W,
    state: State,
}

enum State {
    /// A unidirectional stream before its header.
    New(Arc<GroupExpiry>),
    Group(Arc<GroupExpiry>, Arc<Deadline>),
    Other,
}

impl GroupExpiry {
    pub(crate) fn new(draft: Draft, traffic: Arc<Traffic>) -> Self {
        Self { draft, traffic, newest_groups: Mutex::default() }
    }

    /// Returns the deadline of the stream that begins with `header`, if that is a group's.
    fn start_group(&self, header: &[u8]) -> Option<Arc<Deadline>> {
        let (alias, sequence) = self.draft.decode_group_header(header)?;
        let (deadline, mut newest_groups) = (Arc::new(SetOnce::new()), self.newest_groups.lock());
        newest_groups.retain(|_, (_, deadline)| deadline.strong_count() > 0);
        let superseded = match newest_groups.get(&alias) {
            Some((newest_sequence, _)) if *newest_sequence > sequence => Some(deadline.clone()),
            _ => newest_groups
                .insert(alias, (sequence, Arc::downgrade(&deadline)))
                .and_then(|(_, previous)| previous.upgrade()),
        };
        superseded.inspect(|deadline| drop(deadline.set(Instant::now() + DELIVERY_TIMEOUT)));
        Some(deadline)
    }
}

impl<W> From<W> for ExpiringStream<W> {
    fn from(inner: W) -> Self {
        Self { inner, state: State::Other }
    }
}

impl<W: SendStream> ExpiringStream<W> {
    /// `inner` is a unidirectional stream.
    pub(crate) fn new(inner: W, expiry: Option<Arc<GroupExpiry>>) -> Self {
        Self { inner, state: expiry.map_or(State::Other, State::New) }
    }

    fn skip_group(&mut self) {
        if let State::Group(expiry, _) = std::mem::replace(&mut self.state, State::Other) {
            expiry.traffic.record_skipped_group();
            self.inner.reset(DELIVERY_TIMEOUT_CODE);
        }
    }
}

async fn wait_for_deadline(deadline: &Deadline) {
    Box::pin(sleep_until(*deadline.wait().await)).await
}

impl<W: SendStream> SendStream for ExpiringStream<W> {
    type Error = W::Error;

    async fn write(&mut self, bytes: &[u8]) -> Result<usize, W::Error> {
        self.write_chunk(Bytes::copy_from_slice(bytes)).await.map(|()| bytes.len())
    }

    async fn write_chunk(&mut self, chunk: Bytes) -> Result<(), W::Error> {
        if let State::New(expiry) = &self.state {
            self.state = expiry
                .start_group(&chunk)
                .map_or(State::Other, |deadline| State::Group(expiry.clone(), deadline));
        }
        if let State::Group(expiry, deadline) = &self.state {
            expiry.traffic.record_write(chunk.len());
            tokio::select! {
                biased;
                result = self.inner.write_chunk(chunk.clone()) => return result,
                () = wait_for_deadline(deadline) => self.skip_group(),
            }
        }
        // After a reset, this returns the transport's own error.
        self.inner.write_chunk(chunk).await
    }

    fn set_priority(&mut self, order: u8) {
        self.inner.set_priority(order);
    }

    fn finish(&mut self) -> Result<(), W::Error> {
        self.inner.finish()
    }

    fn reset(&mut self, code: u32) {
        self.inner.reset(code);
    }

    async fn closed(&mut self) -> Result<(), W::Error> {
        let State::Group(_, deadline) = &self.state else { return self.inner.closed().await };
        tokio::select! {
            biased;
            result = self.inner.closed() => return result,
            () = wait_for_deadline(deadline) => self.skip_group(),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_later_group_of_the_same_track_sets_a_deadline() {
        // The header of group 300 of track 1.
        for (version, header) in
            [("moq-transport-14", b"\x38\x01\x41\x2c"), ("moq-transport-22", b"\x78\x01\x81\x2c")]
        {
            let expiry =
                GroupExpiry::new(Draft::from_version(version.parse().unwrap()).unwrap(), Arc::default());
            assert!(expiry.start_group(b"\x05\x01\x01").is_none(), "a fetch is not a group");
            let first = expiry.start_group(b"\x38\x01\x3f").unwrap();
            let other_track = expiry.start_group(b"\x38\x02\x3f").unwrap();
            assert!(!first.initialized());

            let newest = expiry.start_group(header).unwrap();
            let late = expiry.start_group(b"\x38\x01\x3e").unwrap();

            let deadlines = [first, other_track, newest, late].map(|deadline| deadline.initialized());
            assert_eq!(deadlines, [true, false, false, true], "{version}");
            assert_eq!(expiry.newest_groups.lock()[&1].0, 300);
        }
    }
}
