//! Many relays and gateways as one fleet.

mod deny_lists;
mod drift;
mod monitoring;
