//! Connects `jsonwebtoken` to ring, which TLS already uses. Ed25519 is the only algorithm.

use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, signature};
use ring::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};

pub(crate) const ALGORITHM: Algorithm = Algorithm::EdDSA;

static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, key| {
        // OpenSSL writes PKCS #8 version 1, which has no public key to check.
        let key_pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(key.as_bytes());
        Ok(Box::new(Signer(key_pair.map_err(|_| ErrorKind::InvalidEddsaKey)?)))
    },
    verifier_factory: |_, key| {
        Ok(Box::new(Verifier(UnparsedPublicKey::new(&ED25519, key.try_get_as_bytes()?.to_vec()))))
    },
    key_utils: KeyUtils::new_unimplemented(),
};

/// Installs the provider, unless the process already has one.
pub(crate) fn install_provider() {
    let _ = PROVIDER.install_default();
}

struct Signer(Ed25519KeyPair);

impl signature::Signer<Vec<u8>> for Signer {
    fn try_sign(&self, message: &[u8]) -> Result<Vec<u8>, signature::Error> {
        Ok(self.0.sign(message).as_ref().to_vec())
    }
}

impl JwtSigner for Signer {
    fn algorithm(&self) -> Algorithm {
        ALGORITHM
    }
}

struct Verifier(UnparsedPublicKey<Vec<u8>>);

impl signature::Verifier<Vec<u8>> for Verifier {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), signature::Error> {
        self.0.verify(message, signature).map_err(|_| signature::Error::new())
    }
}

impl JwtVerifier for Verifier {
    fn algorithm(&self) -> Algorithm {
        ALGORITHM
    }
}
