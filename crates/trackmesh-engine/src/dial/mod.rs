//! Which target to dial, and when: the decisions that the relay, the library and the simulator share.
//!
//! A *target* is an index into the driver's list: a client's relays, a relay's one peer, or the
//! addresses of one name.

mod action;
mod backoff;
mod policy;
mod selection;
#[cfg(test)]
mod tests;

pub use action::{ConnectFailure, DialAction, Precondition, StopReason};
pub use backoff::MAX_REDIAL_DELAY;
pub use policy::DialPolicy;
pub use selection::{AddressState, PeerSelection};
