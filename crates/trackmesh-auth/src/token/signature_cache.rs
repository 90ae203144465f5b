//! The tokens whose signatures a verifier has checked. Claims, expiry and the deny list are never cached.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

/// As many as a relay has pending handshakes, whose tokens are verified before their sessions open.
const GENERATION_TOKEN_COUNT: usize = 4096;

/// Maps the digests of the latest tokens to the indexes of their keys. A reload creates an empty one with the new keys.
#[derive(Debug, Default)]
pub(super) struct SignatureCache {
    /// The current generation and the previous one.
    generations: Mutex<[HashMap<[u8; SHA256_OUTPUT_LEN], usize>; 2]>,
}

impl SignatureCache {
    /// Returns the result of `find_key`, which is not called again for a recent token for which it has succeeded.
    pub fn find_key<E>(&self, token: &str, find_key: impl FnOnce() -> Result<usize, E>) -> Result<usize, E> {
        let token_digest =
            digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("the lengths are equal");
        let lock_generations = || self.generations.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(key_index) =
            lock_generations().iter().find_map(|tokens| tokens.get::<[u8; _]>(&token_digest))
        {
            return Ok(*key_index);
        }
        let key_index = find_key()?;
        let [current, previous] = &mut *lock_generations();
        if current.len() >= GENERATION_TOKEN_COUNT {
            std::mem::swap(current, previous);
            current.clear();
        }
        current.insert(token_digest, key_index);
        Ok(key_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_recent_successes_only() {
        let cache = SignatureCache::default();
        let look_up = |index: usize| cache.find_key(&index.to_string(), || Err(()));
        assert_eq!([look_up(0), look_up(0)], [Err(()); 2]);

        for index in 0..=2 * GENERATION_TOKEN_COUNT {
            assert_eq!(cache.find_key(&index.to_string(), || Ok::<_, ()>(index)), Ok(index));
        }

        assert_eq!(look_up(GENERATION_TOKEN_COUNT), Ok(GENERATION_TOKEN_COUNT));
        assert_eq!(look_up(GENERATION_TOKEN_COUNT - 1), Err(()));
    }
}
