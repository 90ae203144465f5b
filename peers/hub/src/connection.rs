//! A non-blocking TLS 1.3 connection that opens records in place, with the keys of a rustls handshake.
//!
//! It implements no `KeyUpdate`, which rustls first sends after 2^24 records.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{ClientConfig, ClientConnection, ConnectionTrafficSecrets};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 16_384;
const APPLICATION_DATA: u8 = 23;

struct TrafficKey {
    key: LessSafeKey,
    iv: [u8; 12],
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            bail!("the cipher is not AES-128-GCM")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| anyhow!("the key is invalid"))?;
        Ok(Self { key: LessSafeKey::new(key), iv: iv.as_ref().try_into()?, sequence })
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

pub struct Connection {
    socket: TcpStream,
    send_key: TrafficKey,
    receive_key: TrafficKey,
    /// The plaintext that the caller has not consumed, and then the start of a record.
    input: Vec<u8>,
    plaintext_bytes: usize,
    /// Sealed records that the socket has not accepted.
    output: Vec<u8>,
}

impl Connection {
    /// Blocks during the handshakes. The hub sends no data before the dialler's `HELLO`.
    pub fn connect(address: SocketAddr, config: &ClientConfig) -> Result<Self> {
        let mut config = config.clone();
        config.enable_secret_extraction = true;
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let mut tls = ClientConnection::new(Arc::new(config), trackmesh_auth::get_server_name())?;
        while tls.is_handshaking() || tls.wants_write() {
            tls.complete_io(&mut socket)?;
        }
        socket.set_nonblocking(true)?;
        let secrets = tls.dangerous_extract_secrets()?;
        let (send_key, receive_key) = (TrafficKey::new(secrets.tx)?, TrafficKey::new(secrets.rx)?);
        Ok(Self { socket, send_key, receive_key, input: Vec::new(), plaintext_bytes: 0, output: Vec::new() })
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Seals `plaintext`, and writes as much output as the socket accepts. Reading reports a failed connection.
    pub fn write_output(&mut self, plaintext: &[u8]) {
        for part in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            let [high_byte, low_byte] = ((part.len() + 1 + TAG_BYTES) as u16).to_be_bytes();
            let header = [APPLICATION_DATA, 3, 3, high_byte, low_byte];
            self.output.extend(header);
            let start = self.output.len();
            self.output.extend_from_slice(part);
            self.output.push(APPLICATION_DATA);
            let nonce = self.send_key.take_nonce();
            let tag = self.send_key.key.seal_in_place_separate_tag(
                nonce,
                Aad::from(header),
                &mut self.output[start..],
            );
            self.output.extend_from_slice(tag.expect("a record is within the cipher's limit").as_ref());
        }
        if !self.output.is_empty() {
            let byte_count = self.socket.write(&self.output).unwrap_or(0);
            self.output.drain(..byte_count);
        }
    }

    /// Reads once into `buffer`, and passes all plaintext to `consume`, which returns how much it has used.
    pub fn read_input(&mut self, buffer: &mut [u8], consume: impl FnOnce(&[u8]) -> usize) -> Result<()> {
        let input_end = match self.socket.read(&mut buffer[self.input.len()..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            Ok(0) => bail!("the hub closed the connection"),
            result => self.input.len() + result?,
        };
        buffer[..self.input.len()].copy_from_slice(&self.input);
        let (mut plaintext_end, mut record_start) = (self.plaintext_bytes, self.plaintext_bytes);
        while let Some(&header) = buffer[record_start..input_end].first_chunk::<HEADER_BYTES>()
            && let record_end =
                record_start + HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
            && record_end <= input_end
        {
            // Decryption also moves the plaintext next to that of the previous record.
            let (nonce, ciphertext) =
                (self.receive_key.take_nonce(), record_start + HEADER_BYTES - plaintext_end..);
            let result = self.receive_key.key.open_within(
                nonce,
                Aad::from(header),
                &mut buffer[plaintext_end..record_end],
                ciphertext,
            );
            let (content_type, plaintext) = result
                .ok()
                .and_then(|plaintext| plaintext.split_last())
                .context("a TLS record is invalid")?;
            if *content_type == APPLICATION_DATA {
                plaintext_end += plaintext.len();
            }
            record_start = record_end;
        }
        let consumed_bytes = consume(&buffer[..plaintext_end]);
        self.plaintext_bytes = plaintext_end - consumed_bytes;
        self.input.clear();
        self.input.extend_from_slice(&buffer[consumed_bytes..plaintext_end]);
        self.input.extend_from_slice(&buffer[record_start..input_end]);
        Ok(())
    }
}
