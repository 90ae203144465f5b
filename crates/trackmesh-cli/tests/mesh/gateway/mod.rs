//! The gateway, driven by the moq client crates.

mod access;
mod announcements;
mod breaks;
mod catalogs;
mod clients;
mod cold_tracks;
mod continuity;
mod diagnosis;
mod encoder_sessions;
mod fetches;
mod fleet;
mod flips;
mod ingest;
mod isolation;
mod lifts;
mod live_edge;
mod media;
mod migration;
mod open_bugs;
mod operations;
mod replays;
mod sources;
mod viewers;
