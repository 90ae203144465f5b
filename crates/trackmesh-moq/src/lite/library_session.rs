//! The poll interface that the MoQ library drives. It hands each group of a moq-lite viewer to [`spawn_group`].

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use moq_net::StreamError;
use moq_net::web_transport_trait::{self as transport, Stats, poll};
use moq_tokio::transport as adapter;
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use super::group_stream::{GroupControl, spawn_group};
use super::subscription::Subscriptions;
use super::transport::{FilteredTransport, ReplayedStream};

type PendingStream<S> =
    BoxFuture<'static, Result<<S as transport::Session>::SendStream, <S as transport::Session>::Error>>;

pub(crate) struct LibrarySession<S: transport::Session> {
    transport: FilteredTransport<S>,
    adapter: adapter::Session<FilteredTransport<S>>,
    /// It is never locked, and only makes the session `Sync`.
    pending_stream: Mutex<Option<PendingStream<S>>>,
}

pub(crate) struct LibraryStream<W: transport::SendStream + 'static>(Mutex<State<W>>);

enum State<W: transport::SendStream + 'static> {
    /// A unidirectional stream before its header.
    New(W, Arc<Subscriptions>),
    Library(adapter::SendStream<W>),
    /// The library's write of the header stays pending, and it sees the end of the task as the stream's close.
    Delegated(Arc<GroupControl>, JoinHandle<()>),
    Closed,
}

impl<S: transport::Session> LibrarySession<S> {
    pub(crate) fn new(transport: FilteredTransport<S>) -> Self {
        Self {
            adapter: adapter::Session::new(transport.clone()),
            transport,
            pending_stream: Mutex::default(),
        }
    }
}

impl<S: transport::Session> Clone for LibrarySession<S> {
    fn clone(&self) -> Self {
        Self::new(self.transport.clone())
    }
}

impl<S: transport::Session<SendStream: 'static, RecvStream: 'static>> poll::Session for LibrarySession<S> {
    type SendStream = LibraryStream<S::SendStream>;
    type RecvStream = adapter::RecvStream<ReplayedStream<S::RecvStream>>;
    type Error = S::Error;

    fn poll_open_uni(&mut self, context: &mut Context<'_>) -> Poll<Result<Self::SendStream, S::Error>> {
        let Some(subscriptions) = self.transport.get_subscriptions() else {
            return self.adapter.poll_open_uni(context).map_ok(Into::into);
        };
        let pending_stream = self.pending_stream.get_mut();
        let future = pending_stream.get_or_insert_with(|| {
            let transport = self.transport.inner.clone();
            async move { transport.open_uni().await }.boxed()
        });
        let result = ready!(future.poll_unpin(context));
        *pending_stream = None;
        Poll::Ready(result.map(|stream| LibraryStream(State::New(stream, subscriptions.clone()).into())))
    }

    fn poll_accept_uni(&mut self, context: &mut Context<'_>) -> Poll<Result<Self::RecvStream, S::Error>> {
        self.adapter.poll_accept_uni(context)
    }

    fn poll_accept_bi(&mut self, context: &mut Context<'_>) -> Poll<Result<poll::BiStreams<Self>, S::Error>> {
        self.adapter.poll_accept_bi(context).map_ok(|(writer, reader)| (writer.into(), reader))
    }

    fn poll_open_bi(&mut self, context: &mut Context<'_>) -> Poll<Result<poll::BiStreams<Self>, S::Error>> {
        self.adapter.poll_open_bi(context).map_ok(|(writer, reader)| (writer.into(), reader))
    }

    fn poll_send_datagram(
        &mut self,
        context: &mut Context<'_>,
        payload: &[u8],
    ) -> Poll<Result<(), S::Error>> {
        self.adapter.poll_send_datagram(context, payload)
    }

    fn poll_recv_datagram(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, S::Error>> {
        self.adapter.poll_recv_datagram(context)
    }

    fn max_datagram_size(&self) -> usize {
        self.adapter.max_datagram_size()
    }

    fn protocol(&self) -> Option<&str> {
        self.adapter.protocol()
    }

    fn close(&mut self, code: u32, reason: &str) {
        self.adapter.close(code, reason);
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<S::Error> {
        self.adapter.poll_closed(context)
    }

    fn stats(&self) -> impl Stats {
        self.adapter.stats()
    }
}

impl<W: transport::SendStream + 'static> From<adapter::SendStream<W>> for LibraryStream<W> {
    fn from(stream: adapter::SendStream<W>) -> Self {
        Self(State::Library(stream).into())
    }
}

impl<W: transport::SendStream + 'static> LibraryStream<W> {
    /// Returns the state, after deciding who writes a new stream that begins with `header`.
    fn assign_writer(&mut self, header: &[u8]) -> &mut State<W> {
        let state = self.0.get_mut();
        if matches!(state, State::New(..))
            && let State::New(stream, subscriptions) = std::mem::replace(state, State::Closed)
        {
            *state = match subscriptions.find_group(header) {
                Some((subscription, group)) => {
                    let (control, task) = spawn_group(stream, header.into(), group, &subscription);
                    State::Delegated(control, task)
                }
                None => State::Library(adapter::SendStream::new(stream)),
            };
        }
        state
    }
}

impl<W: transport::SendStream + 'static> poll::SendStream for LibraryStream<W> {
    type Error = W::Error;

    fn poll_write(&mut self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<Result<usize, W::Error>> {
        match self.assign_writer(bytes) {
            State::Library(stream) => stream.poll_write(context, bytes),
            _ => self.poll_closed(context).map_ok(|()| bytes.len()),
        }
    }

    fn set_priority(&mut self, priority: u8) {
        match self.0.get_mut() {
            State::New(stream, _) => stream.set_priority(priority),
            State::Library(stream) => stream.set_priority(priority),
            State::Delegated(control, _) => control.set_priority(priority),
            State::Closed => {}
        }
    }

    fn finish(&mut self) -> Result<(), W::Error> {
        if let State::Library(stream) = self.assign_writer(&[]) { stream.finish() } else { Ok(()) }
    }

    fn reset(&mut self, code: u32) {
        match self.0.get_mut() {
            State::New(stream, _) => stream.reset(code),
            State::Library(stream) => stream.reset(code),
            State::Delegated(control, _) => control.reset_stream(code),
            State::Closed => {}
        }
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        let state = self.0.get_mut();
        match state {
            // The library writes the header in the same poll.
            State::New(..) => return Poll::Pending,
            State::Library(stream) => return stream.poll_closed(context),
            State::Delegated(_, task) => drop(ready!(task.poll_unpin(context))),
            State::Closed => {}
        }
        *state = State::Closed;
        Poll::Ready(Ok(()))
    }
}

impl<W: transport::SendStream + 'static> Drop for LibraryStream<W> {
    fn drop(&mut self) {
        if let State::Delegated(control, _) = self.0.get_mut() {
            control.reset_stream(StreamError::Cancel.to_code());
        }
    }
}
