//! The wire format of `docs/protocol.md`.

mod codec;
mod decode;
mod encode;
mod message;
mod record;

pub use codec::{Reader, WireError, Writer};
pub use message::{
    Announce, Edit, Fetch, GapRange, Hello, JoinPoint, Message, PlaneKind, PlaneMessage, SessionMessage,
    Token, UnparkRun,
};
pub use record::{Record, RecordKind};

/// The protocol version that `HELLO` carries.
pub const VERSION: u64 = 1;
/// Carries [`Hello::accepts_abandoned`] in `session_number`. Release 0.1.0 refuses another version or
/// field, but only compares the numbers of one sender, whose order this bit preserves.
const ACCEPTS_ABANDONED_FLAG: u64 = 1 << 63;
