//! The trackmesh wire format, and the names, ids and limits that its messages carry. `docs/protocol.md` defines them.

pub mod close;
pub mod ids;
pub mod limits;
pub mod path;
pub mod prefix_set;
pub mod rate;
pub mod scope;
pub mod source;
pub mod time;
pub mod wire;

pub use close::{CloseCode, CloseReason};
pub use ids::{
    Alias, EditId, Epoch, FetchId, GapReason, OriginId, PeerKind, PrefixGapReason, RelayId, RelayIdError,
    Seq, SessionId,
};
pub use path::{Path, PathError, Prefix};
pub use prefix_set::{EditError, PrefixSet};
pub use rate::Rate;
pub use scope::{InterestClass, Scope};
pub use source::{DEFAULT_PRIORITY, Source, SourceHistory, check_source_priority};
pub use time::Timestamp;
