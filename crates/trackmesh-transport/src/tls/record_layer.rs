//! The records of an established connection: application data, alerts and `KeyUpdate`. It does no I/O.

use std::io::{self, IoSlice};

use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ContentType, Error, ExtractedSecrets, HandshakeType, InvalidMessage, PeerMisbehaved,
};

use super::traffic_key::{MAX_PLAINTEXT_BYTES, MAX_RECORD_BYTES, TrafficKey, parse_record_length};

/// A `KeyUpdate` message with `update_not_requested`.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;
/// Bounds the consecutive records without application data, and so the key derivations that they can cause.
const MAX_CONTROL_RECORDS: u8 = 32;
/// Bounds a handshake message that spans records, as rustls does.
const MAX_HANDSHAKE_MESSAGE_BYTES: usize = 0xffff;

/// Derives the next traffic keys.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The keys and the receive state of one TLS 1.3 connection.
pub struct RecordLayer {
    sealing_key: TrafficKey,
    opening_key: TrafficKey,
    /// The record count of `sealing_key` at which `KeyUpdate` is sent. It is 0 once the peer has requested that.
    pub(super) key_update_count: u64,
    /// Received bytes that are not opened yet: the start of a record, or what followed the handshake.
    unopened: Vec<u8>,
    control_record_count: u8,
    partial_message: Vec<u8>,
    /// Whether the peer has sent `close_notify`, after which no record is opened (RFC 8446, section 6.1).
    is_input_closed: bool,
    /// Sent in place of `close_notify` after invalid input.
    fatal_alert: Option<AlertDescription>,
    /// The cipher's confidentiality limit, less the `KeyUpdate` itself.
    max_record_count: u64,
    key_schedule: Box<KeySchedule>,
}

impl RecordLayer {
    pub(super) fn new(
        secrets: ExtractedSecrets,
        key_schedule: KeySchedule,
        confidentiality_limit: u64,
        unopened: Vec<u8>,
    ) -> Result<Self, Error> {
        let max_record_count = confidentiality_limit.saturating_sub(1).max(1);
        Ok(Self {
            sealing_key: TrafficKey::new(secrets.tx)?,
            opening_key: TrafficKey::new(secrets.rx)?,
            key_update_count: max_record_count,
            unopened,
            control_record_count: 0,
            partial_message: Vec::new(),
            is_input_closed: false,
            fatal_alert: None,
            max_record_count,
            key_schedule: Box::new(key_schedule),
        })
    }

    /// Appends the records of `plaintext` to `output`.
    pub(crate) fn seal_records(&mut self, plaintext: &[u8], output: &mut Vec<u8>) {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            if self.sealing_key.record_count >= self.key_update_count {
                self.update_sealing_key(output);
            }
            self.sealing_key.seal_record(ContentType::ApplicationData, fragment, output);
        }
    }

    /// Like [`Self::seal_records`], but encrypts all fragments except the last within `plaintext`. Returns the parts of the
    /// records in order, which lie in both buffers.
    pub(crate) fn seal_in_place<'a>(
        &mut self,
        plaintext: &'a mut [u8],
        output: &'a mut Vec<u8>,
    ) -> Vec<IoSlice<'a>> {
        let fragment_count = plaintext.len().saturating_sub(1) / MAX_PLAINTEXT_BYTES;
        let offsets = Vec::from_iter((0..fragment_count).map(|index| {
            if self.sealing_key.record_count >= self.key_update_count {
                self.update_sealing_key(output);
            }
            self.sealing_key
                .seal_in_place(&mut plaintext[index * MAX_PLAINTEXT_BYTES..][..=MAX_PLAINTEXT_BYTES], output)
        }));
        self.seal_records(&plaintext[fragment_count * MAX_PLAINTEXT_BYTES..], output);
        let (mut parts, mut start) = (Vec::with_capacity(2 * fragment_count + 1), 0);
        for (offset, ciphertext) in offsets.into_iter().zip(plaintext.chunks(MAX_PLAINTEXT_BYTES)) {
            parts.extend(
                [&output[std::mem::replace(&mut start, offset)..offset], ciphertext].map(IoSlice::new),
            );
        }
        parts.push(IoSlice::new(&output[start..]));
        parts
    }

    /// Appends the last record of the connection to `output`.
    pub(crate) fn seal_closing_alert(&mut self, output: &mut Vec<u8>) {
        let alert = match self.fatal_alert {
            Some(description) => [FATAL_LEVEL, description.into()],
            None => [WARNING_LEVEL, AlertDescription::CloseNotify.into()],
        };
        self.sealing_key.seal_record(ContentType::Alert, &alert, output);
    }

    /// Returns whether [`Self::open_records`] may have data or a close to report without new input.
    pub(crate) fn has_unopened(&self) -> bool {
        !self.unopened.is_empty() || self.is_input_closed
    }

    /// Returns the bytes that must precede the next received ones in the argument of [`Self::open_records`].
    pub(crate) fn take_unopened(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.unopened)
    }

    /// Decrypts the complete records of `input` into `output`, which is at least as long, and keeps the remainder.
    /// Returns the length of the application data, which precedes any error. `close_notify` is
    /// [`io::ErrorKind::UnexpectedEof`].
    pub(crate) fn open_records(&mut self, mut input: &[u8], output: &mut [u8]) -> (usize, io::Result<()>) {
        if self.is_input_closed {
            return (0, Err(io::ErrorKind::UnexpectedEof.into()));
        }
        let mut byte_count = 0;
        while let Some(length) = parse_record_length(input) {
            let result = match input.split_at_checked(length) {
                _ if length > MAX_RECORD_BYTES => Err(Error::PeerSentOversizedRecord),
                Some((record, remainder)) => {
                    input = remainder;
                    self.open_record(record, &mut output[byte_count..])
                }
                None => break,
            };
            match result {
                Ok(length) => byte_count += length,
                Err(error) => return (byte_count, Err(self.handle_error(error))),
            }
        }
        self.unopened = input.to_vec();
        (byte_count, Ok(()))
    }

    /// Returns the length of the application data.
    fn open_record(&mut self, record: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let (content_type, length) = self.opening_key.open_record(record, output)?;
        if content_type != ContentType::Handshake && !self.partial_message.is_empty() {
            return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
        }
        match (content_type, &output[..length]) {
            (ContentType::ApplicationData, [_, ..]) => {
                self.control_record_count = 0;
                return Ok(length);
            }
            (ContentType::ApplicationData, []) => {}
            (ContentType::Handshake, fragment @ [_, ..]) => self.handle_handshake_fragment(fragment)?,
            (ContentType::Alert, &[_, description]) => match description.into() {
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        if self.control_record_count == MAX_CONTROL_RECORDS {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        self.control_record_count += 1;
        Ok(0)
    }

    fn handle_handshake_fragment(&mut self, fragment: &[u8]) -> Result<(), Error> {
        let bytes = [&std::mem::take(&mut self.partial_message), fragment].concat();
        let mut remainder = bytes.as_slice();
        while let Some((&[message_type, high, middle, low], tail)) = remainder.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > MAX_HANDSHAKE_MESSAGE_BYTES {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            }
            let Some((body, tail)) = tail.split_at_checked(length) else { break };
            match (message_type.into(), body, &mut *self.key_schedule) {
                (HandshakeType::KeyUpdate, ..) if !tail.is_empty() => {
                    return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into());
                }
                (HandshakeType::KeyUpdate, &[request @ (0 | 1)], _) => {
                    self.update_opening_key(request == 1)?
                }
                (HandshakeType::NewSessionTicket, _, KeySchedule::Client(client)) => {
                    client.handle_new_session_ticket(body)?;
                }
                (got_type, ..) => {
                    let expect_types = vec![HandshakeType::KeyUpdate];
                    return Err(Error::InappropriateHandshakeMessage { expect_types, got_type });
                }
            }
            remainder = tail;
        }
        self.partial_message = remainder.to_vec();
        Ok(())
    }

    /// Any number of requests is answered by one `KeyUpdate`, before the next application data.
    fn update_opening_key(&mut self, is_update_requested: bool) -> Result<(), Error> {
        self.opening_key = TrafficKey::new(match &mut *self.key_schedule {
            KeySchedule::Client(client) => client.update_rx_secret()?,
            KeySchedule::Server(server) => server.update_rx_secret()?,
        })?;
        if is_update_requested {
            self.key_update_count = 0;
        }
        Ok(())
    }

    fn update_sealing_key(&mut self, output: &mut Vec<u8>) {
        self.sealing_key.seal_record(ContentType::Handshake, &KEY_UPDATE, output);
        let secrets = match &mut *self.key_schedule {
            KeySchedule::Client(client) => client.update_tx_secret(),
            KeySchedule::Server(server) => server.update_tx_secret(),
        };
        self.sealing_key =
            secrets.and_then(TrafficKey::new).expect("the cipher has had a TLS 1.3 key before");
        self.key_update_count = self.max_record_count;
    }

    fn handle_error(&mut self, error: Error) -> io::Error {
        self.fatal_alert = match error {
            Error::AlertReceived(AlertDescription::CloseNotify) => {
                self.is_input_closed = true;
                return io::ErrorKind::UnexpectedEof.into();
            }
            Error::AlertReceived(_) => None,
            Error::DecryptError => Some(AlertDescription::BadRecordMac),
            Error::PeerSentOversizedRecord => Some(AlertDescription::RecordOverflow),
            _ => Some(AlertDescription::UnexpectedMessage),
        };
        io::Error::new(io::ErrorKind::InvalidData, error)
    }
}
