//! The wire format of `docs/protocol.md`.

mod codec;
mod decode;
mod encode;
mod message;
mod record;

pub use codec::{Reader, WireError, Writer};
pub use message::{
    Announce, Edit, Fetch, FetchRange, GapRange, Hello, JoinPoint, Message, PlaneKind, PlaneMessage,
    SessionMessage, Token, UnparkRun,
};
pub use record::{Record, RecordKind};

/// The protocol version that `HELLO` carries.
pub const VERSION: u64 = 2;
