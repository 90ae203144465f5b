//! The wire format of `docs/protocol.md`.

mod announce;
mod chunk;
mod codec;
mod decode;
mod encode;
mod group_runs;
mod hello;
mod message;
mod parameters;
mod query;
mod query_id;
mod record;

pub use announce::AnnounceRef;
pub use announce::{AgeTiming, Announce, Predecessor, RouteState, TrackMetadata};
pub use chunk::Chunk;
pub use chunk::RecordTotals;
pub use codec::{Reader, WireError, Writer};
pub use group_runs::GroupRun;
pub use hello::Hello;
pub use message::{
    Batching, DenialEntry, Edit, Expiry, FIRST_OPTIONAL_TYPE, Fetch, FetchRange, GapRange, Health, HostLoad,
    JoinPoint, Message, Overdue, Pause, Resume, SessionMessage, Token, TrackMessage, UnparkRun,
};
pub use parameters::Parameters;
pub use query::{DeliveryState, Outage, PastStall, Query, QueryBody, SeekTarget, Tombstone};
pub use query_id::{ProbePurpose, SeekId};
pub use record::{Record, RecordKind};

/// The one protocol version that this implementation speaks.
pub const VERSION: u64 = 3;
