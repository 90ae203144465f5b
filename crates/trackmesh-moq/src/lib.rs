//! A gateway that attaches Media over QUIC (MoQ) clients to a trackmesh relay.
//!
//! `server` and `web` accept QUIC and WebSocket sessions, and `session` authorises each. `ingest`
//! copies a client's broadcasts into the mesh, and `egress` serves the mesh's tracks to all viewers.
//! `message` defines how a MoQ track is carried in between.

mod egress;
mod ingest;
mod listeners;
mod message;
mod names;
mod refusal;
mod server;
mod session;
mod web;
mod websocket;

pub use server::{CertificateFiles, Gateway, GatewayConfig, GatewayError};
