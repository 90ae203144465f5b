//! The transport that the MoQ library gets: the client's own, except that its requests can pass through the
//! gateway first, and that a moq-transport viewer's groups expire.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use moq_net::StreamError;
use moq_net::web_transport_trait::{RecvStream, SendStream, Session, Stats};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::group_expiry::{ExpiringStream, GroupExpiry};
use crate::join_meter::{JoinMeter, REQUEST_JOIN_POLL_COUNT};

/// Exceeds a request that has the longest valid path, even if all of it is percent-encoded.
pub(crate) const MAX_REQUEST_BYTES: usize = 16 << 10;
/// That of control streams, which precede all groups.
pub(crate) const CONTROL_PRIORITY: u8 = u8::MAX;

type RequestStream<S> =
    (ExpiringStream<<S as Session>::SendStream>, ReplayedStream<<S as Session>::RecvStream>);

#[derive(Clone)]
pub(crate) struct FilteredTransport<S: Session> {
    /// The MoQ library clones its transport for each group, and a clone of `S` copies the client's HTTP request.
    pub(crate) inner: Arc<S>,
    /// The source of the bidirectional streams that the MoQ library accepts.
    requests: Arc<OnceLock<Mutex<mpsc::UnboundedReceiver<RequestStream<S>>>>>,
    join_meter: JoinMeter,
    expiry: Arc<OnceLock<Arc<GroupExpiry>>>,
}

/// A bidirectional stream that the client has opened.
pub(crate) struct IncomingRequest<S: Session> {
    pub writer: S::SendStream,
    pub reader: S::RecvStream,
    /// What has been read.
    pub head: Vec<u8>,
    library_sender: mpsc::UnboundedSender<RequestStream<S>>,
}

/// A stream of which `head` has been read already.
pub(crate) struct ReplayedStream<R> {
    head: Bytes,
    inner: R,
}

impl<R> From<R> for ReplayedStream<R> {
    fn from(inner: R) -> Self {
        Self { head: Bytes::new(), inner }
    }
}

impl<S: Session> FilteredTransport<S> {
    pub(crate) fn new(inner: S, join_meter: JoinMeter) -> Self {
        Self { inner: inner.into(), join_meter, requests: Arc::default(), expiry: Arc::default() }
    }

    pub(crate) fn expire_groups(&self, expiry: GroupExpiry) {
        self.expiry.get_or_init(|| expiry.into());
    }

    /// Runs `handle_request` for each bidirectional stream. The MoQ library accepts only those that it passes on.
    pub(crate) fn divert_requests<F>(&self, handle_request: impl Fn(IncomingRequest<S>) -> F + Send + 'static)
    where
        S: Session<SendStream: 'static, RecvStream: 'static>,
        F: Future<Output = ()> + Send + 'static,
    {
        let ((library_sender, receiver), transport) = (mpsc::unbounded_channel(), self.inner.clone());
        self.requests.get_or_init(|| receiver.into());
        let (closing_sender, meter) = (library_sender.clone(), self.join_meter.clone());
        let accept_streams = async move {
            let mut requests = JoinSet::new();
            while let Ok((mut writer, reader)) = transport.accept_bi().await {
                while requests.try_join_next().is_some() {}
                writer.set_priority(CONTROL_PRIORITY);
                let library_sender = library_sender.clone();
                let request =
                    handle_request(IncomingRequest { writer, reader, head: Vec::new(), library_sender });
                requests.spawn(meter.clone().measure_polls(REQUEST_JOIN_POLL_COUNT, request));
            }
        };
        let task = async move {
            tokio::select! { () = accept_streams => {} () = closing_sender.closed() => {} }
        };
        tokio::spawn(task.in_current_span());
    }
}

impl<S: Session> IncomingRequest<S> {
    /// Reads until `decode` returns the first message, and returns that with its length. Returns `None` if the stream
    /// ends first, or the message exceeds [`MAX_REQUEST_BYTES`].
    pub(crate) async fn read_message<T>(
        &mut self,
        decode: impl Fn(&mut &[u8]) -> Option<T>,
    ) -> Option<(T, usize)> {
        while self.head.len() < MAX_REQUEST_BYTES {
            self.head.extend_from_slice(&self.reader.read_chunk(MAX_REQUEST_BYTES).await.ok()??);
            let mut unread = &self.head[..];
            if let Some(message) = decode(&mut unread) {
                return Some((message, self.head.len() - unread.len()));
            }
        }
        None
    }

    pub(crate) fn pass_to_library(self) {
        let reader = ReplayedStream { head: self.head.into(), inner: self.reader };
        // Sending fails only if the session has closed.
        drop(self.library_sender.send((self.writer.into(), reader)));
    }

    pub(crate) fn abort_streams(mut self, error: StreamError) {
        self.writer.reset(error.to_code());
        self.reader.stop(error.to_code());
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
