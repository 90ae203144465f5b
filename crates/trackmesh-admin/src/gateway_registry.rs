//! The gateways that have named their admin address to a relay.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::links::{LOSS_LIFETIME, MAX_LOSSES};

/// One of the `gateways` of `GET /v1/relay`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct GatewayLink {
    pub admin_address: String,
    /// False if its last session has ended without a shutdown.
    pub is_connected: bool,
}

/// By admin address. The relay's driver reports each session.
#[derive(Default)]
pub struct GatewayRegistry(Mutex<BTreeMap<String, Entry>>);

#[derive(Default)]
struct Entry {
    session_count: usize,
    lost_at: Option<Instant>,
}

impl GatewayRegistry {
    pub fn record_session(&self, admin_address: &str) {
        let mut entries = self.0.lock();
        let entry = entries.entry(admin_address.into()).or_default();
        *entry = Entry { session_count: entry.session_count + 1, lost_at: None };
    }

    /// A gateway whose last session ends by a shutdown is forgotten.
    pub fn record_close(&self, admin_address: &str, is_shutdown: bool) {
        let mut entries = self.0.lock();
        let may_keep = !is_shutdown && entries.len() <= MAX_LOSSES;
        let entry = entries.get_mut(admin_address).expect("each close follows `record_session`");
        entry.session_count -= 1;
        match entry.session_count {
            0 if may_keep => entry.lost_at = Some(Instant::now()),
            0 => _ = entries.remove(admin_address),
            _ => {}
        }
    }

    pub(crate) fn list_gateways(&self) -> Vec<GatewayLink> {
        let mut entries = self.0.lock();
        entries.retain(|_, entry| entry.lost_at.is_none_or(|time| time.elapsed() < LOSS_LIFETIME));
        let build_link = |(address, entry): (&String, &Entry)| GatewayLink {
            admin_address: address.clone(),
            is_connected: entry.session_count > 0,
        };
        entries.iter().map(build_link).collect()
    }
}
