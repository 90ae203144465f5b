//! Many relays and gateways as one fleet.

mod deny_lists;
#[cfg(target_os = "linux")]
mod discovery;
mod drift;
mod monitoring;
#[cfg(target_os = "linux")]
mod scaling;
mod token_limits;
