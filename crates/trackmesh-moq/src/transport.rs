//! The transport that the MoQ library gets: the client's own, except that a moq-lite viewer's requests pass through the
//! gateway first, and a moq-transport viewer's groups expire.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use moq_net::web_transport_trait::{RecvStream, Session, Stats};
use tokio::sync::{Mutex, mpsc};

use crate::group_expiry::{ExpiringStream, GroupExpiry};

pub(crate) type RequestStream<S> =
    (ExpiringStream<<S as Session>::SendStream>, ReplayedStream<<S as Session>::RecvStream>);

#[derive(Clone)]
pub(crate) struct FilteredTransport<S: Session> {
    /// The MoQ library clones its transport for each group, and a clone of `S` copies the client's HTTP request.
    pub(crate) inner: Arc<S>,
    /// The source of the bidirectional streams that the MoQ library accepts.
    requests: Arc<OnceLock<Mutex<mpsc::UnboundedReceiver<RequestStream<S>>>>>,
    expiry: Arc<OnceLock<Arc<GroupExpiry>>>,
}

/// A stream of which `head` has been read already.
pub(crate) struct ReplayedStream<R> {
    pub(crate) head: Bytes,
    pub(crate) inner: R,
}

impl<R> From<R> for ReplayedStream<R> {
    fn from(inner: R) -> Self {
        Self { head: Bytes::new(), inner }
    }
}

impl<S: Session> FilteredTransport<S> {
    pub(crate) fn new(inner: S) -> Self {
        Self { inner: inner.into(), requests: Arc::default(), expiry: Arc::default() }
    }

    pub(crate) fn expire_groups(&self, expiry: GroupExpiry) {
        self.expiry.get_or_init(|| expiry.into());
    }

    /// Makes the MoQ library accept only the bidirectional streams that are sent to the result.
    pub(crate) fn divert_requests(&self) -> mpsc::UnboundedSender<RequestStream<S>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.requests.get_or_init(|| receiver.into());
        sender
    }
}

impl<S: Session> Session for FilteredTransport<S> {
    type SendStream = ExpiringStream<S::SendStream>;
    type RecvStream = ReplayedStream<S::RecvStream>;
    type Error = S::Error;

    async fn accept_bi(&self) -> Result<RequestStream<S>, S::Error> {
        if let Some(requests) = self.requests.get()
            && let Some(stream) = requests.lock().await.recv().await
        {
            return Ok(stream);
        }
        self.inner.accept_bi().await.map(|(writer, reader)| (writer.into(), reader.into()))
    }

    async fn accept_uni(&self) -> Result<Self::RecvStream, S::Error> {
        self.inner.accept_uni().await.map(Into::into)
    }

    async fn open_bi(&self) -> Result<RequestStream<S>, S::Error> {
        self.inner.open_bi().await.map(|(writer, reader)| (writer.into(), reader.into()))
    }

    async fn open_uni(&self) -> Result<Self::SendStream, S::Error> {
        Ok(ExpiringStream::new(self.inner.open_uni().await?, self.expiry.get().cloned()))
    }

    fn send_datagram(&self, payload: Bytes) -> Result<(), S::Error> {
        self.inner.send_datagram(payload)
    }

    async fn recv_datagram(&self) -> Result<Bytes, S::Error> {
        self.inner.recv_datagram().await
    }

    fn max_datagram_size(&self) -> usize {
        self.inner.max_datagram_size()
    }

    fn protocol(&self) -> Option<&str> {
        self.inner.protocol()
    }

    fn close(&self, code: u32, reason: &str) {
        self.inner.close(code, reason)
    }

    async fn closed(&self) -> S::Error {
        self.inner.closed().await
    }

    fn stats(&self) -> impl Stats {
        self.inner.stats()
    }
}

impl<R: RecvStream> RecvStream for ReplayedStream<R> {
    type Error = R::Error;

    async fn read(&mut self, output: &mut [u8]) -> Result<Option<usize>, R::Error> {
        let Some(chunk) = self.read_chunk(output.len()).await? else { return Ok(None) };
        output[..chunk.len()].copy_from_slice(&chunk);
        Ok(Some(chunk.len()))
    }

    async fn read_chunk(&mut self, max_length: usize) -> Result<Option<Bytes>, R::Error> {
        if !self.head.is_empty() {
            return Ok(Some(self.head.split_to(self.head.len().min(max_length))));
        }
        self.inner.read_chunk(max_length).await
    }

    fn stop(&mut self, code: u32) {
        self.inner.stop(code)
    }

    async fn closed(&mut self) -> Result<(), R::Error> {
        self.inner.closed().await
    }
}
