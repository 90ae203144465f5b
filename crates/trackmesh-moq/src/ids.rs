//! Ids on which all gateways agree.

use ring::digest::{SHA256, digest};

/// Returns an id that is unique to `parent_id` and `name`.
pub(crate) fn derive_id(parent_id: u64, name: &str) -> u64 {
    let hash = digest(&SHA256, &[&parent_id.to_be_bytes(), name.as_bytes()].concat());
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes"))
}
