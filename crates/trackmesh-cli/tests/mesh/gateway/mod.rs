//! The gateway, driven by the moq client crates.

mod access;
mod clients;
mod ingest;
mod media;
