//! Each origin's versioned claim list, and the index from prefixes to origins (R5).

use smallvec::SmallVec;

use super::origin::OriginIndex;
use crate::Prefix;
use crate::collections::PrefixIndex;

/// Keeps one claim per match for 300,000 tracks on 20 origins, at 15 or more tracks per match.
pub const MAX_CLAIMS: usize = 1024;
/// Bounds the encoded claim list of one origin, so that it fits in one message.
pub const MAX_CLAIM_BYTES: usize = 30 * 1024;
/// Bounds the claims of all origins. It allows a claim for each of 1,000,000 tracks, twice over.
pub const MAX_TOTAL_CLAIMS: usize = 1 << 21;

/// An append-only list of prefixes, in which a later prefix may contain earlier ones.
///
/// Its version is `base` plus its length, so the difference between two versions is a suffix.
/// A removal starts a new list, whose `base` is the previous version.
#[derive(Default)]
pub struct ClaimList {
    base: u64,
    prefixes: SmallVec<[Prefix; 1]>,
}

impl ClaimList {
    pub fn get_base(&self) -> u64 {
        self.base
    }

    pub fn get_version(&self) -> u64 {
        self.base + self.prefixes.len() as u64
    }

    pub fn get_prefixes(&self) -> &[Prefix] {
        &self.prefixes
    }

    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    /// Returns the prefixes that a relay with `version` lacks.
    pub fn get_suffix(&self, version: u64) -> &[Prefix] {
        &self.prefixes[(version.clamp(self.base, self.get_version()) - self.base) as usize..]
    }

    pub fn extend(&mut self, origin: OriginIndex, index: &mut ClaimIndex, prefixes: Vec<Prefix>) {
        self.prefixes.reserve_exact(prefixes.len());
        for prefix in prefixes {
            index.insert(prefix.clone(), origin);
            self.prefixes.push(prefix);
        }
    }

    /// Starts an empty list at version `base`.
    pub fn clear(&mut self, origin: OriginIndex, index: &mut ClaimIndex, base: u64) {
        for prefix in std::mem::replace(self, Self { base, ..Self::default() }).prefixes {
            index.remove(prefix, origin);
        }
    }
}

/// Returns an upper bound of the encoded size of `prefixes`: a length takes at most two bytes.
pub fn count_claim_bytes<'a>(prefixes: impl IntoIterator<Item = &'a Prefix>) -> usize {
    prefixes.into_iter().map(|prefix| prefix.as_str().len() + 2).sum()
}

/// The claims of all origins, in prefix order.
pub type ClaimIndex = PrefixIndex<OriginIndex>;
