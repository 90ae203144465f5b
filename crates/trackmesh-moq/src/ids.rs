//! Ids on which all gateways agree.

use std::ops::RangeInclusive;

use moq_net::Hop;
use ring::digest::{SHA256, digest};
use trackmesh::{Prefix, Source};

/// The web player reads a hop as a JavaScript number.
const MAX_HOP_ID: u64 = (1 << 53) - 1;

/// These bits are zero in the source id of an encoder that has no hop id.
pub(crate) const ANONYMOUS_ID_MASK: u64 = 0xffff;

/// Only these bits change when an encoder restarts a broadcast within a session, so its next session can find the id.
pub(crate) const RUN_ID_MASK: u64 = 0xff_ffff << 16;

/// Returns a range that includes the ids of all runs of the broadcast with source `id`.
pub(crate) fn get_run_id_range(id: u64) -> RangeInclusive<u64> {
    id & !RUN_ID_MASK..=id | RUN_ID_MASK
}

/// Returns whether two source ids are of one encoder's broadcast, which may have restarted in between.
pub(crate) fn is_same_broadcast(first_id: u64, second_id: u64) -> bool {
    (first_id ^ second_id) & !RUN_ID_MASK == 0
}

pub(crate) fn is_anonymous(source: Source) -> bool {
    source.id & ANONYMOUS_ID_MASK == 0
}

/// Returns whether two sources of a broadcast have the same id, or are both anonymous and have the same priority.
pub(crate) fn may_be_same_encoder(first: Source, second: Source) -> bool {
    first.id == second.id || is_anonymous(first) && is_anonymous(second) && first.priority == second.priority
}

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
