//! A TLS 1.3 handshake on rustls's unbuffered connections, which alone can hand their keys to a [`RecordLayer`].

use std::io;
use std::sync::{Arc, OnceLock};

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error, InvalidMessage, KeyLog, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::peer::ExporterSecretLog;
use super::record_layer::KeySchedule;
use super::traffic_key::{MAX_RECORD_BYTES, parse_record_length};
use super::{RELAY_SERVER_NAME, RecordLayer, TlsPeer};

/// Holds a flight with one certificate.
const READ_BYTES: usize = 2048;
/// Bounds the input that rustls has not consumed. Its longest handshake message has 64 KiB.
const MAX_INPUT_BYTES: usize = 0xffff + MAX_RECORD_BYTES;

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// One end of a handshake. [`Self::run`] drives it on a socket; the other methods do no I/O.
pub struct TlsHandshake {
    side: Box<Side>,
    key_log: Arc<ExporterSecretLog>,
    input: Vec<u8>,
    /// The length of the complete records at the start of `input` that rustls has seen.
    processed_bytes: usize,
}

impl TlsHandshake {
    /// Starts to dial a relay. The first call of [`Self::handle_input`] needs no input.
    pub fn start_client(config: &ClientConfig) -> Result<Self, Error> {
        let (mut config, key_log) = (config.clone(), create_key_log(&config.key_log));
        (config.enable_secret_extraction, config.key_log) = (true, key_log.clone());
        let server_name = ServerName::try_from(RELAY_SERVER_NAME).expect("the constant is a DNS name");
        Ok(Self::new(Side::Client(UnbufferedClientConnection::new(config.into(), server_name)?), key_log))
    }

    /// Starts to accept a connection.
    pub fn start_server(config: &ServerConfig) -> Result<Self, Error> {
        let (mut config, key_log) = (config.clone(), create_key_log(&config.key_log));
        (config.enable_secret_extraction, config.key_log) = (true, key_log.clone());
        Ok(Self::new(Side::Server(UnbufferedServerConnection::new(config.into())?), key_log))
    }

    fn new(side: Side, key_log: Arc<ExporterSecretLog>) -> Self {
        Self { side: Box::new(side), key_log, input: Vec::new(), processed_bytes: 0 }
    }

    /// Completes the handshake on `stream`. A [`rustls::Error`] is the cause of an [`io::ErrorKind::InvalidData`].
    pub async fn run(mut self, stream: &mut TcpStream) -> io::Result<(RecordLayer, TlsPeer)> {
        let to_io_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        loop {
            let mut output = Vec::new();
            let result = self.handle_input(&[], &mut output);
            let write_result = stream.write_all(&output).await;
            result.map_err(to_io_error).and(write_result)?;
            if self.is_complete() {
                return self.finish().map_err(to_io_error);
            }
            self.input.reserve(READ_BYTES);
            if stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "tls handshake eof"));
            }
        }
    }

    /// Appends the answer to `input` to `output`. After an error that is an alert, which the caller sends too.
    pub fn handle_input(&mut self, input: &[u8], output: &mut Vec<u8>) -> Result<(), Error> {
        self.input.extend_from_slice(input);
        // rustls gets one record at a time, so that it opens none that follows the handshake.
        while !self.is_complete() {
            let length = parse_record_length(&self.input[self.processed_bytes..]);
            let end =
                length.map(|length| self.processed_bytes + length).filter(|end| *end <= self.input.len());
            // An incomplete record is passed too, because rustls refuses an invalid header at once.
            let discarded_bytes = self.process_records(end.unwrap_or(self.input.len()), output)?;
            self.input.drain(..discarded_bytes);
            self.processed_bytes = end.unwrap_or(self.processed_bytes) - discarded_bytes;
            if end.is_none() {
                break;
            }
        }
        if self.input.len() > MAX_INPUT_BYTES {
            return Err(InvalidMessage::HandshakePayloadTooLarge.into());
        }
        Ok(())
    }

    /// Returns whether [`Self::finish`] may be called.
    pub fn is_complete(&self) -> bool {
        !self.get_state().is_handshaking()
    }

    /// Returns the record layer, which has any input that followed the handshake.
    pub fn finish(self) -> Result<(RecordLayer, TlsPeer), Error> {
        let suite = self.get_state().negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let Some((suite, exporter_secret)) = suite.zip(self.key_log.secret.get().cloned()) else {
            return Err(Error::General("the connection has not completed a TLS 1.3 handshake".into()));
        };
        // The remainder of a record that ended the handshake would be lost.
        if self.processed_bytes > 0 {
            return Err(rustls::PeerMisbehaved::KeyEpochWithPendingFragment.into());
        }
        let certificates = self.get_state().peer_certificates().unwrap_or_default().to_vec();
        let is_server = matches!(*self.side, Side::Client(_));
        let (secrets, key_schedule) = match *self.side {
            Side::Client(client) => {
                let (secrets, connection) = client.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Client(connection))
            }
            Side::Server(server) => {
                let (secrets, connection) = server.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Server(connection))
            }
        };
        let records =
            RecordLayer::new(secrets, key_schedule, suite.common.confidentiality_limit, self.input)?;
        Ok((records, TlsPeer { certificates, is_server, suite, exporter_secret }))
    }

    /// Passes the first `end` bytes of the input to rustls. Returns how many of them it has finished with.
    fn process_records(&mut self, end: usize, output: &mut Vec<u8>) -> Result<usize, Error> {
        let (mut discarded_bytes, mut first_error) = (0, None);
        loop {
            let input = &mut self.input[discarded_bytes..end];
            let (byte_count, result) = match &mut *self.side {
                Side::Client(client) => handle_status(client.process_tls_records(input), output),
                Side::Server(server) => handle_status(server.process_tls_records(input), output),
            };
            discarded_bytes += byte_count;
            let has_progressed = result.unwrap_or_else(|error| {
                first_error.get_or_insert(error);
                false
            });
            // An error leaves its alert to be encoded.
            if !self.get_state().wants_write() && (first_error.is_some() || !has_progressed) {
                return first_error.map_or(Ok(discarded_bytes), Err);
            }
        }
    }

    fn get_state(&self) -> &CommonState {
        match &*self.side {
            Side::Client(client) => client,
            Side::Server(server) => server,
        }
    }
}

fn create_key_log(inner: &Arc<dyn KeyLog>) -> Arc<ExporterSecretLog> {
    Arc::new(ExporterSecretLog { secret: OnceLock::new(), inner: inner.clone() })
}

/// Returns the count of input bytes to discard, and whether rustls can continue without more input.
fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> (usize, Result<bool, Error>) {
    let result = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            if let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut []) {
                let start = output.len();
                output.resize(start + size.required_size, 0);
                record.encode(&mut output[start..]).expect("the buffer has the required size");
            }
            Ok(true)
        }
        ConnectionState::TransmitTlsData(transmission) => {
            transmission.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        state => Err(Error::General(format!("the handshake has reached the state {state:?}"))),
    });
    (status.discard, result)
}
