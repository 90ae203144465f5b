//! The X25519 key exchange of aws-lc-rs, which takes half of ring's time. Its private keys come from the operating
//! system, because that library's first random number takes 50 ms.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey};
use rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};

#[derive(Debug)]
pub(super) struct X25519;

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl SupportedKxGroup for X25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut secret = zeroize::Zeroizing::new([0; 32]);
        getrandom::fill(&mut *secret).map_err(|_| Error::FailedToGetRandomBytes)?;
        let private_key =
            PrivateKey::from_private_key(&agreement::X25519, &*secret).expect("any 32 bytes are a key");
        let public_key = private_key.compute_public_key().expect("any X25519 key has a public key");
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    /// Refuses a key of another length, and one that makes the secret zero (RFC 8446, section 7.4.2).
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let error = Error::from(PeerMisbehaved::InvalidKeyShare);
        if peer_key.len() != self.pub_key().len() {
            return Err(error);
        }
        let peer_key = UnparsedPublicKey::new(&agreement::X25519, peer_key);
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_ring_and_refuses_invalid_keys() {
        let (local, remote) =
            (X25519.start().unwrap(), rustls::crypto::ring::kx_group::X25519.start().unwrap());
        let (local_key, remote_key) = (local.pub_key().to_vec(), remote.pub_key().to_vec());
        let secrets = [local.complete(&remote_key).unwrap(), remote.complete(&local_key).unwrap()];
        assert_eq!(secrets[0].secret_bytes(), secrets[1].secret_bytes());
        assert_ne!(X25519.start().unwrap().pub_key(), local_key);
        for invalid_key in [&[0; 32][..], &remote_key[1..], &[9; 33]] {
            assert!(X25519.start_and_complete(invalid_key).is_err(), "{invalid_key:?}");
        }
    }
}
