//! The WebSocket that the QMux library gets. It applies `credit` and `delayed_resets`, and saves a write for each group.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use futures_util::{Sink, SinkExt, Stream, StreamExt};
use hyper_tungstenite::tungstenite::{Error, Message};

use super::credit::CreditRepair;
use super::delayed_resets::DelayedResets;
use super::record::{Record, decode_record, encode_max_data};

/// Bounds the data that waits for the end of a stream.
const MAX_UNFLUSHED_BYTES: u64 = 4 << 10;

pub(super) struct FilteredSocket<W> {
    websocket: W,
    resets: Option<DelayedResets>,
    credit: Option<CreditRepair>,
    /// The ends of streams that the library has queued. It flushes each record, and a stream's end is one of its own.
    queued_end_count: Arc<AtomicUsize>,
    /// The stream data since the last flush, or `None` if another record has followed.
    unflushed_byte_count: Option<u64>,
    reader: Option<Waker>,
}

impl<W> FilteredSocket<W> {
    /// `protocol` is the WebSocket's subprotocol.
    pub(super) fn new(
        websocket: W,
        protocol: &str,
        is_browser: bool,
        queued_end_count: Arc<AtomicUsize>,
    ) -> Self {
        let (resets, credit) =
            (protocol.contains("moqt-").then(Default::default), is_browser.then(Default::default));
        Self { websocket, resets, credit, queued_end_count, unflushed_byte_count: Some(0), reader: None }
    }

    /// Returns what the library is to get in place of `message`.
    fn filter_input(&mut self, message: Message) -> Option<Message> {
        let Message::Binary(record) = &message else { return Some(message) };
        match (decode_record(record), &mut self.resets, &mut self.credit) {
            (Some(Record::ResetStream { stream_id }), Some(resets), _) => {
                return (!resets.delay_reset(stream_id, record)).then_some(message);
            }
            (Some(Record::MaxData(limit)), _, Some(credit)) => {
                return Some(Message::binary(encode_max_data(credit.record_limit(limit))));
            }
            (Some(Record::Parameters { initial_max_data }), _, Some(credit)) => {
                credit.set_window(initial_max_data)
            }
            (Some(Record::StopSending), _, Some(credit)) => credit.record_stop(),
            _ => {}
        }
        Some(message)
    }
}

impl<W: Stream<Item = Result<Message, Error>> + Unpin> Stream for FilteredSocket<W> {
    type Item = W::Item;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(reset) = self.resets.as_mut().and_then(|resets| resets.take_due_reset(context)) {
                return Poll::Ready(Some(Ok(Message::binary(reset))));
            }
            match self.websocket.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(message))) => match self.filter_input(message) {
                    Some(message) => return Poll::Ready(Some(Ok(message))),
                    None => continue,
                },
                Poll::Ready(result) => return Poll::Ready(result),
                Poll::Pending => {}
            }
            let Some(credit) = &mut self.credit else { return Poll::Pending };
            if let Some(limit) = credit.take_new_limit() {
                return Poll::Ready(Some(Ok(Message::binary(encode_max_data(limit)))));
            }
            self.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
    }
}

impl<W: Sink<Message> + Unpin> Sink<Message> for FilteredSocket<W> {
    type Error = W::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        self.websocket.poll_ready_unpin(context)
    }

    fn start_send(mut self: Pin<&mut Self>, message: Message) -> Result<(), W::Error> {
        let record = if let Message::Binary(record) = &message { decode_record(record) } else { None };
        let Self { credit, queued_end_count, unflushed_byte_count, reader, websocket, .. } = &mut *self;
        match record {
            Some(Record::Stream { byte_count, is_final }) => {
                if is_final {
                    queued_end_count.update(Relaxed, Relaxed, |count| count.saturating_sub(1));
                }
                *unflushed_byte_count = unflushed_byte_count.map(|count| count + byte_count);
                credit.iter_mut().for_each(|credit| credit.record_data(byte_count));
                if credit.as_ref().is_some_and(CreditRepair::is_stalled) {
                    reader.take().into_iter().for_each(Waker::wake);
                }
            }
            _ => *unflushed_byte_count = None,
        }
        websocket.start_send_unpin(message)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        // The library writes and flushes a queued end without waiting for anything.
        if self.queued_end_count.load(Relaxed) > 0
            && self.unflushed_byte_count.is_some_and(|count| count <= MAX_UNFLUSHED_BYTES)
        {
            return Poll::Ready(Ok(()));
        }
        std::task::ready!(self.websocket.poll_flush_unpin(context))?;
        self.unflushed_byte_count = Some(0);
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        self.websocket.poll_close_unpin(context)
    }
}
