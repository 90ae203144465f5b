//! The AEAD of one traffic key, from the library that is faster on this processor (`journal/tls-records.md`).
//!
//! Neither needs a random number, so aws-lc-rs never gathers the CPU jitter entropy that takes 50 ms.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;

pub(super) const NONCE_BYTES: usize = 12;
pub(super) const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub(super) enum Algorithm {
    Aes128Gcm,
    Aes256Gcm,
    Chacha20Poly1305,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Library {
    AwsLc,
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    Ring,
}

pub(super) enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

impl Library {
    /// aws-lc-rs uses the vector AES instructions only with AVX-512, and ring only with AVX2.
    pub fn detect_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

impl Cipher {
    /// Panics unless `key` has the length of `algorithm`.
    pub fn new(library: Library, algorithm: Algorithm, key: &[u8]) -> Self {
        let (aws_lc_algorithm, ring_algorithm) = match algorithm {
            Algorithm::Aes128Gcm => (&aws_lc::AES_128_GCM, &ring_aead::AES_128_GCM),
            Algorithm::Aes256Gcm => (&aws_lc::AES_256_GCM, &ring_aead::AES_256_GCM),
            Algorithm::Chacha20Poly1305 => (&aws_lc::CHACHA20_POLY1305, &ring_aead::CHACHA20_POLY1305),
        };
        let cipher = match library {
            Library::AwsLc => aws_lc::UnboundKey::new(aws_lc_algorithm, key)
                .ok()
                .map(|key| Self::AwsLc(aws_lc::LessSafeKey::new(key))),
            Library::Ring => ring_aead::UnboundKey::new(ring_algorithm, key)
                .ok()
                .map(|key| Self::Ring(ring_aead::LessSafeKey::new(key).into())),
        };
        cipher.expect("`key` has the length of `algorithm`")
    }

    /// Appends the ciphertext of `plaintext` and `last_byte`, and then the tag, to `output`.
    pub fn seal(
        &self,
        nonce: [u8; NONCE_BYTES],
        aad: &[u8],
        plaintext: &[u8],
        last_byte: u8,
        output: &mut Vec<u8>,
    ) {
        let is_sealed = match self {
            Self::AwsLc(key) => {
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                key.seal_out_of_place_append(nonce, aad, plaintext, &[last_byte], output).is_ok()
            }
            Self::Ring(key) => {
                let (nonce, start) = (ring_aead::Nonce::assume_unique_for_key(nonce), output.len());
                output.extend_from_slice(plaintext);
                output.push(last_byte);
                let tag =
                    key.seal_in_place_separate_tag(nonce, ring_aead::Aad::from(aad), &mut output[start..]);
                tag.map(|tag| output.extend_from_slice(tag.as_ref())).is_ok()
            }
        };
        assert!(is_sealed, "a record is within the cipher's length limit");
    }

    /// Encrypts `content`, and appends the tag to `output`.
    pub fn seal_in_place(
        &self,
        nonce: [u8; NONCE_BYTES],
        aad: &[u8],
        content: &mut [u8],
        output: &mut Vec<u8>,
    ) {
        let is_sealed = match self {
            Self::AwsLc(key) => {
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                let tag = key.seal_in_place_separate_tag(nonce, aad, content);
                tag.map(|tag| output.extend_from_slice(tag.as_ref())).is_ok()
            }
            Self::Ring(key) => {
                let (nonce, aad) =
                    (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(aad));
                let tag = key.seal_in_place_separate_tag(nonce, aad, content);
                tag.map(|tag| output.extend_from_slice(tag.as_ref())).is_ok()
            }
        };
        assert!(is_sealed, "a record is within the cipher's length limit");
    }

    /// Decrypts `ciphertext` into `plaintext`, which is as long. Returns false if `tag` is wrong.
    pub fn open(
        &self,
        nonce: [u8; NONCE_BYTES],
        aad: &[u8],
        ciphertext: &[u8],
        tag: &[u8; TAG_BYTES],
        plaintext: &mut [u8],
    ) -> bool {
        match self {
            Self::AwsLc(key) => {
                let (nonce, aad) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(aad));
                key.open_separate_gather(nonce, aad, ciphertext, tag, plaintext).is_ok()
            }
            Self::Ring(key) => {
                let (nonce, aad) =
                    (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(aad));
                plaintext.copy_from_slice(ciphertext);
                key.open_in_place_separate_tag(nonce, aad, (*tag).into(), plaintext, 0..).is_ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn libraries_produce_the_same_records_and_refuse_a_changed_one() {
        let algorithms =
            [(Algorithm::Aes128Gcm, 16), (Algorithm::Aes256Gcm, 32), (Algorithm::Chacha20Poly1305, 32)];
        for (algorithm, key_bytes) in algorithms {
            let ciphers = [Library::AwsLc, Library::Ring]
                .map(|library| Cipher::new(library, algorithm, &[7; 32][..key_bytes]));
            for length in [0, 1, 255, 16_384] {
                let content = Vec::from_iter((0..length).map(|index| index as u8));
                let [mut record, other_record] = ciphers.each_ref().map(|cipher| {
                    let mut output = b"header".to_vec();
                    cipher.seal([1; NONCE_BYTES], b"header", &content, 23, &mut output);
                    output.split_off(6)
                });
                assert_eq!(record, other_record, "{algorithm:?}");
                for cipher in &ciphers {
                    let (mut ciphertext, mut tag) = ([&content[..], &[23]].concat(), Vec::new());
                    cipher.seal_in_place([1; NONCE_BYTES], b"header", &mut ciphertext, &mut tag);
                    assert_eq!([ciphertext, tag].concat(), record, "{algorithm:?}");
                }
                for expected in [Some([&content[..], &[23]].concat()), None] {
                    for cipher in &ciphers {
                        let ((ciphertext, tag), mut plaintext) =
                            (record.split_last_chunk().unwrap(), vec![0; length + 1]);
                        let is_valid =
                            cipher.open([1; NONCE_BYTES], b"header", ciphertext, tag, &mut plaintext);
                        assert_eq!(is_valid.then_some(plaintext), expected, "{algorithm:?}");
                    }
                    record[0] ^= 1;
                }
            }
        }
    }
}
