//! Limits that are part of the wire protocol. Configurable limits are in [`crate::Limits`].

/// Bounds path text for 300,000 tracks at 293 MiB. A longer path or prefix fails to parse.
pub const MAX_PATH_BYTES: usize = 1024;
/// Bounds the ancestor look-ups for one path. Real paths have about four segments.
pub const MAX_PATH_DEPTH: usize = 32;
/// A relay id fits in one DNS label, so a certificate can name it.
pub const MAX_RELAY_ID_BYTES: usize = 63;
/// Bounds a client name and an admin address in `HELLO`.
pub const MAX_NAME_BYTES: usize = 255;
/// Bounds a client token. A JWT that grants 100 prefixes takes about 5 KiB.
pub const MAX_TOKEN_BYTES: usize = 16 * 1024;
/// Bounds how long one record delays a marker: 1.3 ms at 100 Mbit/s. Larger frames are fragmented.
pub const MAX_FRAGMENT_BYTES: usize = 16 * 1024;
/// Bounds a subscriber's reassembly buffer. An 8K intra frame takes about 4 MiB.
pub const MAX_FRAME_BYTES: usize = 16 * 1024 * 1024;
/// Bounds a message body, and so each session's input buffer. Larger edits span several messages.
pub const MAX_MESSAGE_BYTES: usize = 32 * 1024;
/// Amortises the 11 µs fixed cost of a TLS write. Remaining records stay in the cache.
pub const MAX_BATCH_BYTES: usize = 64 * 1024;
/// Bounds a `seq`, a group number and an alias, so that arithmetic on a peer's value cannot overflow.
pub const MAX_SEQ: u64 = 1 << 62;
/// Bounds the unanswered fetches for one track on one session. A requester stays far below it.
pub const MAX_FETCHES_PER_TRACK: usize = 256;
/// Bounds the epochs of one path that a publisher retains and announces. It allows 50 restarts a second.
pub const MAX_EPOCHS_PER_PATH: usize = 1024;
/// Bounds the epochs of one path that an origin caches for all its publishers. One publisher with the
/// origin's retention causes at most half as many.
pub const MAX_CACHED_EPOCHS_PER_PATH: usize = 8 * MAX_EPOCHS_PER_PATH;
/// A smaller `cache_bytes` is raised to this, because a cache must hold a record to forward it.
pub const MIN_CACHE_BYTES: usize = 256 * 1024;

/// Bounds the unknown parameters of an `EDIT` or `ANNOUNCE`, which every relay on the path stores.
pub const MAX_PARAMETER_BYTES: usize = 256;

/// Bounds the return path of a query, and so ends one that follows a transient loop.
pub const MAX_QUERY_HOPS: usize = 1024;

/// The padding in the answer to one `PROBE`. It is fixed, so that a peer cannot ask for more.
pub const PADDING_BYTES: usize = 2048;
/// The links between relays that one `UPLINK_PROBE` crosses.
pub const MAX_PROBE_ROUTE_LENGTH: usize = 8;
/// The `SEEK`s and probes per second that a client may send, whatever its number of tracks.
pub const MIN_CLIENT_QUERY_RATE: usize = 64;

/// Bounds the tombstones of an origin, and the ended tracks that a publisher keeps while it has no relay.
pub const MAX_TOMBSTONES: usize = 65_536;
