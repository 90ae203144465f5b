//! The settings that `verify` compares between relays.

use std::collections::BTreeMap;

use trackmesh_admin::configuration::ConfigurationStatus;
use trackmesh_proto::MIN_EDGE_TRANSIT_COST;
use trackmesh_transport::compute_default_cache_bytes;

use super::Config;
use super::file::{Settings, list_changed_limits, list_changed_timers};

impl Config {
    pub(crate) fn build_status(&self) -> ConfigurationStatus {
        let Self { settings: Settings { group, auth, .. }, protocol, access, tls, .. } = self;
        let role = if protocol.transit_cost >= MIN_EDGE_TRANSIT_COST { "edge" } else { "hub" };
        ConfigurationStatus {
            ca_digest: tls.as_ref().map(|tls| tls.compute_ca_digest()),
            ..ConfigurationStatus::new(role, group.clone(), self.shared_settings.clone(), auth, access)
        }
    }
}

/// Omits defaults, and what names one host or its files. Only a group is expected to have the same peers.
pub(super) fn list_shared_settings(settings: &Settings) -> BTreeMap<String, String> {
    let Settings {
        id: _,
        listen: _,
        admin: _,
        admin_advertise: _,
        tls: _,
        auth: _,
        group,
        transit_cost,
        threads,
        min_threads,
        congestion_control,
        drain_timeout,
        isolation_timeout,
        peers,
        timers,
        limits,
    } = settings;
    let mut peers = Vec::from_iter(peers.iter().filter(|_| group.is_some()).map(ToString::to_string));
    peers.sort();
    let values = [
        ("transit_cost", transit_cost.filter(|cost| *cost > 0).map(|cost| cost.to_string())),
        ("threads", threads.map(|count| count.to_string())),
        ("min_threads", min_threads.map(|count| count.to_string())),
        ("congestion_control", congestion_control.as_ref().map(|name| name.as_str().into())),
        ("drain_timeout", drain_timeout.map(|timeout| format!("{timeout:?}"))),
        ("isolation_timeout", isolation_timeout.map(|timeout| format!("{timeout:?}"))),
        ("peers", (!peers.is_empty()).then(|| peers.join(", "))),
    ];
    let values = values.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
    let mut values = BTreeMap::from_iter(values);
    values.extend(list_changed_timers(timers).map(|(name, value)| (format!("timers.{name}"), value)));
    values.extend(list_changed_limits(limits).map(|(name, value)| (format!("limits.{name}"), value)));
    if limits.cache_bytes == compute_default_cache_bytes() {
        values.remove("limits.cache_bytes");
    }
    values
}
