//! A gateway that attaches Media over QUIC (MoQ) clients to a trackmesh relay.
//!
//! Each `worker` is a thread with its own sessions. `quic` and `web` accept connections, `access` and `load` admit each, and `session` runs it. `ingest`
//! copies a client's broadcasts into the mesh, and `egress` serves the mesh's tracks to all viewers.
//! `message` defines how a MoQ track is carried in between. `lite` handles what differs between moq-lite viewers.
//! `replay` delays the tracks of one session, and `clip` saves past ones to a file.

mod access;
mod admin;
mod certificate;
mod clip;
mod config;
mod context;
mod descriptors;
mod egress;
mod group_expiry;
mod ids;
mod ietf;
mod ingest;
mod join_meter;
mod key_exchange;
mod limits;
mod link;
mod listeners;
mod listings;
mod lite;
mod load;
mod load_monitor;
mod memory;
mod message;
mod names;
mod origin;
mod quic;
mod refusal;
mod reload;
mod replay;
mod server;
mod session;
mod session_table;
mod steering;
mod token_limiter;
mod transport;
mod url_query;
mod varint;
mod viewer_log;
mod web;
mod websocket;
mod worker;

pub use certificate::CertificateFiles;
pub use clip::{ClipConfig, ClipSummary, save_clip};
pub use config::{GatewayConfig, GatewayError, PrefetchConfig};
pub use server::Gateway;
