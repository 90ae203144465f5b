//! The part of a session that publishers and neighbours share: the handshake, heartbeats and closing.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use rustls::ClientConfig;
use trackmesh_proto::wire::{Hello, Message, SessionMessage};

use crate::connection::Connection;
use crate::statistics::Statistics;

const HEARTBEAT_MICROS: u64 = 250_000;

pub struct Session {
    pub connection: Connection,
    /// Encoded messages for the next [`Self::flush_output`].
    pub output: Vec<u8>,
    pub is_closed: bool,
    bytes_read: u64,
    ack_due_micros: u64,
}

impl Session {
    pub fn connect(address: SocketAddr, config: &ClientConfig, hello: Hello) -> Result<Self> {
        let connection = Connection::connect(address, config)?;
        let mut session =
            Self { connection, output: Vec::new(), is_closed: false, bytes_read: 0, ack_due_micros: 0 };
        let heartbeat_interval = Some(Duration::from_micros(HEARTBEAT_MICROS));
        SessionMessage::Hello(Hello { heartbeat_interval, ..hello }.into()).encode(&mut session.output);
        session.flush_output(0);
        Ok(session)
    }

    /// Reads once, and passes each message to `handle_message`, whose error is a violation.
    #[inline]
    pub fn read_messages(
        &mut self,
        buffer: &mut [u8],
        statistics: &mut Statistics,
        mut handle_message: impl FnMut(Message, &mut Statistics, &mut Vec<u8>) -> Result<()>,
    ) {
        let (mut close_reason, mut violation) = (None, None);
        let result = self.connection.read_input(buffer, |input| {
            let mut offset = 0;
            while violation.is_none() {
                let (message, byte_count) = match Message::decode(&input[offset..]) {
                    Ok(Some(decoded)) => decoded,
                    Ok(None) => break,
                    Err(error) => {
                        violation = Some(error.to_string());
                        break;
                    }
                };
                offset += byte_count;
                match message {
                    Message::Session(SessionMessage::Ping) => self.ack_due_micros = 0,
                    Message::Session(SessionMessage::Close(reason)) => {
                        close_reason = Some(reason.to_string())
                    }
                    _ => {
                        violation = handle_message(message, statistics, &mut self.output)
                            .err()
                            .map(|error| error.to_string())
                    }
                }
            }
            self.bytes_read += offset as u64;
            statistics.byte_count += offset as u64;
            offset
        });
        let close_reason = close_reason.or(result.err().map(|error| error.to_string()));
        self.is_closed |= violation.is_some() || close_reason.is_some();
        statistics.violation = statistics.violation.take().or(violation);
        statistics.close_reason = statistics.close_reason.take().or(close_reason);
    }

    pub fn flush_output(&mut self, now: u64) {
        if now >= self.ack_due_micros {
            self.ack_due_micros = now + HEARTBEAT_MICROS;
            SessionMessage::Ack { bytes_read: self.bytes_read }.encode(&mut self.output);
        }
        self.connection.write_output(&self.output);
        self.output.clear();
    }
}
