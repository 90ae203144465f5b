//! `GET /metrics`. The number of series grows only with the number of links.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use trackmesh_proto::status::Metrics;

use super::{Writer, encode_response};
use crate::api::{RelayState, read_status};
use crate::links::{LinkMonitor, LinkState, LinkStatus};

/// How long a scrape waits for a scan of the tracks.
const SCAN_TIMEOUT: Duration = Duration::from_millis(10);

pub(crate) async fn get_metrics(
    State(relay): RelayState,
    Extension(monitor): Extension<Arc<LinkMonitor>>,
) -> Response {
    let links = monitor.list_links(SCAN_TIMEOUT).await;
    let (status, metrics) = read_status(&*relay);
    encode_response(move |writer| {
        let labels = [
            ("relay", &*status.id),
            ("version", &status.version),
            ("congestion_control", status.congestion_control.as_deref().unwrap_or_default()),
        ];
        writer.write_family(
            "trackmesh_relay_info",
            "The relay's id, version and TCP algorithm.",
            [(labels, ConstGauge::new(1))],
        )?;
        let uptime = Duration::from_millis(status.uptime_ms);
        writer.write_process_metrics(status.is_ready, uptime, status.certificate_expiry)?;
        status.configuration.iter().try_for_each(|status| writer.write_configuration_metrics(status))?;
        write_link_metrics(&links, writer)?;
        write_protocol_metrics(&metrics, writer)
    })
}

fn write_protocol_metrics(metrics: &Metrics, writer: &mut Writer) -> fmt::Result {
    for (key, value) in &metrics.counters {
        let help = format!("Total since the relay started: {}.", key.replace('_', " "));
        writer.write_value(&format!("trackmesh_{key}"), &help, ConstCounter::new(*value))?;
    }
    for (key, value) in &metrics.gauges {
        let help = format!("Current number of {}.", key.replace('_', " "));
        writer.write_value(&format!("trackmesh_{key}"), &help, ConstGauge::new(*value))?;
    }
    writer.write_reasons("trackmesh_gaps", "GAP messages sent.", &metrics.gaps)?;
    writer.write_reasons("trackmesh_session_closes", "Closed sessions.", &metrics.closes)?;
    let histograms = [
        ("trackmesh_join_seconds", "From a client's edit to a route's first record.", &metrics.join_time),
        ("trackmesh_marker_seconds", "From this relay's edit to its marker.", &metrics.marker_time),
        ("trackmesh_lag_seconds", "Time in the cache of the first record of each batch.", &metrics.lag),
    ];
    histograms
        .into_iter()
        .try_for_each(|(name, help, histogram)| writer.write_histogram(name, help, histogram))
}

fn write_link_metrics(links: &[LinkStatus], writer: &mut Writer) -> fmt::Result {
    let is_open = |link: &LinkStatus| link.state != LinkState::Down;
    // A lost peer that this relay does not dial may have been retired, and must raise no alert.
    let links = links.iter().filter(|link| is_open(link) || link.redial_address.is_some());
    let links = links.map(|link| ([("peer", link.peer.as_str())], link));
    let states = links
        .clone()
        .map(|(labels, link)| (labels, ConstGauge::new(u64::from(link.state > LinkState::Silent))));
    writer.write_family("trackmesh_link_up", "0 while the link is silent or down.", states)?;

    let links = links.filter(|(_, link)| is_open(link));
    let sent = links.clone().map(|(labels, link)| (labels, ConstCounter::new(link.outbound.total_bytes)));
    writer.write_family("trackmesh_link_sent_bytes", "Bytes that the peer has read.", sent)?;
    let received = links.clone().map(|(labels, link)| (labels, ConstCounter::new(link.inbound.total_bytes)));
    writer.write_family("trackmesh_link_received_bytes", "Bytes read from the peer.", received)?;
    let lags =
        links.clone().map(|(labels, link)| (labels, ConstGauge::new(link.outbound.lag_ms as f64 / 1e3)));
    writer.write_family("trackmesh_link_lag_seconds", "How long records wait to reach the peer.", lags)?;
    let ratios = links.filter_map(|([peer], link)| {
        let main = link.outbound.content.first()?;
        Some(([peer, ("prefix", main.prefix.as_str())], ConstGauge::new(main.ratio)))
    });
    writer.write_family(
        "trackmesh_link_main_content_ratio",
        "The largest prefix's part of what is sent.",
        ratios,
    )
}
