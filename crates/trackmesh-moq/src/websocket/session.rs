//! A QMux session whose blocked writes run as tasks.
//!
//! A pending QMux write holds a slot in its session's send queue, or the wake-up for one. moq-net does
//! not poll a track's groups while it writes the end of the track, so the two would wait for each other.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::Bytes;
use hyper_tungstenite::HyperWebsocketStream;
use moq_net::web_transport_trait::{self as transport, Stats};
use moq_tokio::quic::DEFAULT_MAX_STREAMS;
use qmux::{Error, RecvStream};
use tokio::sync::oneshot;

use super::socket::FilteredSocket;

#[derive(Clone)]
pub(crate) struct Session {
    inner: qmux::Session,
    queued_end_count: Arc<AtomicUsize>,
}

pub(crate) struct SendStream {
    state: State,
    queued_end_count: Arc<AtomicUsize>,
}

enum State {
    Idle(Box<qmux::SendStream>),
    /// A task has the stream, and resets it with the code that is sent here. A cancelled write stays in this state.
    Writing(Option<oneshot::Sender<u32>>),
}

/// `protocol` is the WebSocket's subprotocol.
pub(crate) fn accept_websocket(websocket: HyperWebsocketStream, protocol: &str, is_browser: bool) -> Session {
    let (mut config, queued_end_count) = (qmux::Config::default(), Arc::<AtomicUsize>::default());
    (config.max_streams_bidi, config.max_streams_uni) = (DEFAULT_MAX_STREAMS, DEFAULT_MAX_STREAMS);
    let inner = qmux::ws::Upgraded::new(FilteredSocket::new(
        websocket,
        protocol,
        is_browser,
        queued_end_count.clone(),
    ))
    .with_keep_alive(qmux::ws::KeepAlive::default())
    .with_session_config(config)
    .with_alpn(protocol)
    .accept();
    Session { inner, queued_end_count }
}

impl Session {
    fn wrap_stream(&self, stream: qmux::SendStream) -> SendStream {
        SendStream { state: State::Idle(stream.into()), queued_end_count: self.queued_end_count.clone() }
    }
}

impl SendStream {
    fn get_stream(&mut self) -> Result<&mut qmux::SendStream, Error> {
        match &mut self.state {
            State::Idle(stream) => Ok(stream),
            State::Writing(_) => Err(Error::StreamClosed),
        }
    }
}

impl transport::SendStream for SendStream {
    type Error = Error;

    async fn write(&mut self, bytes: &[u8]) -> Result<usize, Error> {
        self.write_chunk(Bytes::copy_from_slice(bytes)).await.map(|()| bytes.len())
    }

    async fn write_chunk(&mut self, chunk: Bytes) -> Result<(), Error> {
        let (reset_sender, reset_receiver) = oneshot::channel();
        let State::Idle(mut stream) = std::mem::replace(&mut self.state, State::Writing(Some(reset_sender)))
        else {
            return Err(Error::StreamClosed);
        };
        let mut write = Box::pin(async move {
            tokio::select! {
                biased;
                result = stream.write_chunk(chunk) => result.map(|()| stream),
                code = reset_receiver => {
                    stream.reset(code.unwrap_or_default());
                    Err(Error::StreamClosed)
                }
            }
        });
        let result = match poll_fn(|context| Poll::Ready(write.as_mut().poll(context))).await {
            Poll::Ready(result) => result,
            Poll::Pending => tokio::spawn(write).await.or(Err(Error::Closed))?,
        };
        self.state = State::Idle(result?);
        Ok(())
    }

    fn set_priority(&mut self, order: u8) {
        if let State::Idle(stream) = &mut self.state {
            stream.set_priority(order);
        }
    }

    fn finish(&mut self) -> Result<(), Error> {
        self.get_stream()?.finish().map(|()| _ = self.queued_end_count.fetch_add(1, Relaxed))
    }

    fn reset(&mut self, code: u32) {
        match &mut self.state {
            State::Idle(stream) => stream.reset(code),
            // Sending fails only if the task has ended. Dropping its output has then reset the stream.
            State::Writing(reset_sender) => drop(reset_sender.take().map(|sender| sender.send(code))),
        }
    }

    async fn closed(&mut self) -> Result<(), Error> {
        self.get_stream()?.closed().await
    }
}

impl transport::Session for Session {
    type SendStream = SendStream;
    type RecvStream = RecvStream;
    type Error = Error;

    async fn accept_uni(&self) -> Result<RecvStream, Error> {
        self.inner.accept_uni().await
    }

    async fn accept_bi(&self) -> Result<(SendStream, RecvStream), Error> {
        self.inner.accept_bi().await.map(|(sender, receiver)| (self.wrap_stream(sender), receiver))
    }

    async fn open_bi(&self) -> Result<(SendStream, RecvStream), Error> {
        self.inner.open_bi().await.map(|(sender, receiver)| (self.wrap_stream(sender), receiver))
    }

    async fn open_uni(&self) -> Result<SendStream, Error> {
        self.inner.open_uni().await.map(|stream| self.wrap_stream(stream))
    }

    fn send_datagram(&self, payload: Bytes) -> Result<(), Error> {
        self.inner.send_datagram(payload)
    }

    async fn recv_datagram(&self) -> Result<Bytes, Error> {
        self.inner.recv_datagram().await
    }

    fn max_datagram_size(&self) -> usize {
        self.inner.max_datagram_size()
    }

    fn protocol(&self) -> Option<&str> {
        self.inner.protocol()
    }

    fn close(&self, code: u32, reason: &str) {
        self.inner.close(code, reason);
    }

    async fn closed(&self) -> Error {
        self.inner.closed().await
    }

    fn stats(&self) -> impl Stats {
        self.inner.stats()
    }
}
