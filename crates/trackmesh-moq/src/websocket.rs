//! A QMux session whose blocked writes run as tasks.
//!
//! A pending QMux write holds a slot in its session's send queue, or the wake-up for one. moq-net does
//! not poll a track's groups while it writes the end of the track, so the two would wait for each other.

use std::future::poll_fn;
use std::task::Poll;

use bytes::Bytes;
use moq_net::web_transport_trait::{self as transport, Stats};
use qmux::{Error, RecvStream};
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct Session(pub qmux::Session);

pub(crate) enum SendStream {
    Idle(Box<qmux::SendStream>),
    /// A task has the stream, and resets it with the code that is sent here. A cancelled write stays in this state.
    Writing(Option<oneshot::Sender<u32>>),
}

impl From<qmux::SendStream> for SendStream {
    fn from(stream: qmux::SendStream) -> Self {
        Self::Idle(stream.into())
    }
}

impl SendStream {
    fn get_stream(&mut self) -> Result<&mut qmux::SendStream, Error> {
        match self {
            Self::Idle(stream) => Ok(stream),
            Self::Writing(_) => Err(Error::StreamClosed),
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
        let Self::Idle(mut stream) = std::mem::replace(self, Self::Writing(Some(reset_sender))) else {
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
        *self = Self::Idle(result?);
        Ok(())
    }

    fn set_priority(&mut self, order: u8) {
        if let Self::Idle(stream) = self {
            stream.set_priority(order);
        }
    }

    fn finish(&mut self) -> Result<(), Error> {
        self.get_stream()?.finish()
    }

    fn reset(&mut self, code: u32) {
        match self {
            Self::Idle(stream) => stream.reset(code),
            // Sending fails only if the task has ended. Dropping its output has then reset the stream.
            Self::Writing(reset_sender) => drop(reset_sender.take().map(|sender| sender.send(code))),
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
        self.0.accept_uni().await
    }

    async fn accept_bi(&self) -> Result<(SendStream, RecvStream), Error> {
        self.0.accept_bi().await.map(|(sender, receiver)| (sender.into(), receiver))
    }

    async fn open_bi(&self) -> Result<(SendStream, RecvStream), Error> {
        self.0.open_bi().await.map(|(sender, receiver)| (sender.into(), receiver))
    }

    async fn open_uni(&self) -> Result<SendStream, Error> {
        self.0.open_uni().await.map(SendStream::from)
    }

    fn send_datagram(&self, payload: Bytes) -> Result<(), Error> {
        self.0.send_datagram(payload)
    }

    async fn recv_datagram(&self) -> Result<Bytes, Error> {
        self.0.recv_datagram().await
    }

    fn max_datagram_size(&self) -> usize {
        self.0.max_datagram_size()
    }

    fn protocol(&self) -> Option<&str> {
        self.0.protocol()
    }

    fn close(&self, code: u32, reason: &str) {
        self.0.close(code, reason);
    }

    async fn closed(&self) -> Error {
        self.0.closed().await
    }

    fn stats(&self) -> impl Stats {
        self.0.stats()
    }
}
