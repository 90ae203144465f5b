//! The protection of the records of one direction (RFC 8446, section 5.2).

use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage, PeerMisbehaved};

use super::cipher::{Algorithm, Cipher, Library, NONCE_BYTES, TAG_BYTES};

pub(super) const HEADER_BYTES: usize = 5;
pub(super) const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// The longest record that a peer may send, with its header.
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 256;

/// Returns the length of the record at the start of `input` with its header, or `None` if the header is incomplete.
pub(super) fn parse_record_length(input: &[u8]) -> Option<usize> {
    let [_, _, _, high, low] = *input.first_chunk()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

fn build_header(plaintext_bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = ((plaintext_bytes + 1 + TAG_BYTES) as u16).to_be_bytes();
    [ContentType::ApplicationData.into(), 3, 3, high, low]
}

pub(super) struct TrafficKey {
    cipher: Cipher,
    iv: [u8; NONCE_BYTES],
    /// The records that this key has protected.
    pub record_count: u64,
}

impl TrafficKey {
    /// The argument is a sequence number and a key, as rustls returns them.
    pub fn new((record_count, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let (algorithm, key, iv) = match &secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (Algorithm::Aes128Gcm, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (Algorithm::Aes256Gcm, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (Algorithm::Chacha20Poly1305, key, iv),
            _ => return Err(Error::General("the cipher is neither AES-GCM nor ChaCha20-Poly1305".into())),
        };
        let iv = iv.as_ref().try_into().expect("a TLS 1.3 IV is as long as a nonce");
        Ok(Self { cipher: Cipher::new(Library::detect_fastest(), algorithm, key.as_ref()), iv, record_count })
    }

    /// Appends one record to `output`. `plaintext` has at most [`MAX_PLAINTEXT_BYTES`].
    pub fn seal_record(&mut self, content_type: ContentType, plaintext: &[u8], output: &mut Vec<u8>) {
        let (header, nonce) = (build_header(plaintext.len()), self.take_nonce());
        output.extend_from_slice(&header);
        self.cipher.seal(nonce, &header, plaintext, content_type.into(), output);
    }

    /// Encrypts the application data in `fragment`, which ends with one further byte that it leaves unchanged. Appends the
    /// rest of the record to `output`, and returns the offset there at which the ciphertext belongs.
    pub fn seal_in_place(&mut self, fragment: &mut [u8], output: &mut Vec<u8>) -> usize {
        let length = fragment.len() - 1;
        let (header, nonce) = (build_header(length), self.take_nonce());
        output.extend_from_slice(&header);
        let offset = output.len();
        output.push(0);
        let next_byte = std::mem::replace(&mut fragment[length], ContentType::ApplicationData.into());
        self.cipher.seal_in_place(nonce, &header, fragment, output);
        output[offset] = std::mem::replace(&mut fragment[length], next_byte);
        offset
    }

    /// Decrypts the complete `record` into the start of `output`, which is at least as long. Returns the type and
    /// the length of its content.
    pub fn open_record(&mut self, record: &[u8], output: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let (header, body) = record.split_at(HEADER_BYTES);
        if ContentType::from(header[0]) != ContentType::ApplicationData {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        let (ciphertext, tag) = body.split_last_chunk::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let (plaintext, nonce) = (&mut output[..ciphertext.len()], self.take_nonce());
        if !self.cipher.open(nonce, header, ciphertext, tag, plaintext) {
            return Err(Error::DecryptError);
        }
        if plaintext.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        // The content type is the last byte that is not padding.
        let length = plaintext.iter().rposition(|byte| *byte != 0);
        let length = length.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[length].into(), length))
    }

    fn take_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.record_count.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.record_count += 1;
        nonce
    }
}
