//! A WebSocket that delays a moq-transport client's resets of the gateway's requests.
//!
//! Over QMux, the moq crates reset a `FETCH` once they have sent its whole answer, because they take the end of its data
//! stream for an error. A reset that is received together with that answer would discard it.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::{Sink, SinkExt, Stream, StreamExt};
use hyper_tungstenite::tungstenite::{Error, Message};
use moq_net::VarInt;
use tokio::time::{Sleep, sleep};

/// Bounds the time in which the MoQ library reads the messages that precede a reset.
const RESET_DELAY: Duration = Duration::from_secs(1);
const RESET_STREAM: u64 = 4;
/// The low two bits of the id of a bidirectional stream that the server has opened.
const REQUEST_STREAM_TYPE: u64 = 1;
/// Exceeds the requests that the gateway has open. Further resets are not delayed.
const MAX_DELAYED_RESETS: usize = 4096;

pub(crate) struct DelayedResets<W> {
    websocket: W,
    is_enabled: bool,
    /// Oldest first.
    resets: VecDeque<(Pin<Box<Sleep>>, Message)>,
}

/// Returns whether the QMux `record` is one `RESET_STREAM` of a request of the gateway.
fn is_request_reset(mut record: &[u8]) -> bool {
    let fields = [(); 4].map(|()| VarInt::decode_quic(&mut record).ok().map(VarInt::into_inner));
    let [Some(RESET_STREAM), Some(stream_id), Some(_code), Some(_final_size)] = fields else { return false };
    stream_id % 4 == REQUEST_STREAM_TYPE && record.is_empty()
}

impl<W> DelayedResets<W> {
    /// `protocol` is the WebSocket's subprotocol.
    pub(crate) fn new(websocket: W, protocol: &str) -> Self {
        Self { websocket, is_enabled: protocol.contains("moqt-"), resets: VecDeque::new() }
    }
}

impl<W: Stream<Item = Result<Message, Error>> + Unpin> Stream for DelayedResets<W> {
    type Item = W::Item;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            let is_due = |(timer, _): &mut (Pin<Box<Sleep>>, _)| timer.as_mut().poll(context).is_ready();
            if let Some((_, reset)) = self.resets.pop_front_if(is_due) {
                return Poll::Ready(Some(Ok(reset)));
            }
            match self.websocket.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(Message::Binary(record))))
                    if self.is_enabled
                        && self.resets.len() < MAX_DELAYED_RESETS
                        && is_request_reset(&record) =>
                {
                    // The copy frees the read buffer that `record` shares.
                    self.resets.push_back((Box::pin(sleep(RESET_DELAY)), Message::binary(record.to_vec())))
                }
                result => return result,
            }
        }
    }
}

impl<W: Sink<Message> + Unpin> Sink<Message> for DelayedResets<W> {
    type Error = W::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        self.websocket.poll_ready_unpin(context)
    }

    fn start_send(mut self: Pin<&mut Self>, message: Message) -> Result<(), W::Error> {
        self.websocket.start_send_unpin(message)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        self.websocket.poll_flush_unpin(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), W::Error>> {
        self.websocket.poll_close_unpin(context)
    }
}
