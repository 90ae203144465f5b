//! MoQ over WebSocket: the QMux library, with the gateway's workarounds around it.

mod credit;
mod delayed_resets;
mod record;
mod session;
mod socket;

pub(crate) use self::session::accept_websocket;
