//! Ids on which all gateways agree.

use moq_net::Hop;
use ring::digest::{SHA256, digest};
use trackmesh::Prefix;

/// The web player reads a hop as a JavaScript number.
const MAX_HOP_ID: u64 = (1 << 53) - 1;

/// Returns an id that is unique to `parent_id` and `name`.
pub(crate) fn derive_id(parent_id: u64, name: &str) -> u64 {
    let hash = digest(&SHA256, &[&parent_id.to_be_bytes(), name.as_bytes()].concat());
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes"))
}

/// Returns the hop by which an announcement of the broadcast at `prefix` names `source_id`. An announcement covers
/// the names below it, so two broadcasts of one source must not share a hop.
pub(crate) fn derive_hop(source_id: u64, prefix: &Prefix) -> Option<Hop> {
    Hop::new(derive_id(source_id, prefix.as_str()) % MAX_HOP_ID + 1).ok()
}
