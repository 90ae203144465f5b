//! Correct histories pass, and each way of breaking a promise is reported as that promise.

mod capacity;
mod delivery;
mod edits;
mod epochs;
mod faults;
mod measurements;
mod notices;
mod phases;
mod sessions;
mod sources;
mod stalls;
mod support;
