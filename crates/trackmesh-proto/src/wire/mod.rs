//! The wire format of `docs/protocol.md`.

mod codec;

pub use codec::{Reader, WireError, Writer};

/// The protocol version that `HELLO` carries.
pub const VERSION: u64 = 1;
