//! The gateway, driven by the moq client crates.

mod access;
mod clients;
mod fetches;
mod ingest;
mod media;
mod migration;
mod operations;
mod sources;
