//! `GET /metrics`. Every label value comes from a fixed set; none names a track, prefix or peer.

use std::collections::BTreeMap;
use std::fmt;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use trackmesh_proto::status::{HISTOGRAM_BOUNDS_MICROS, Histogram, Metrics};
use trackmesh_proto::{RelayId, Timestamp};

use crate::api::{RelayState, get_certificate_expiry};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn get_metrics(State(relay): RelayState) -> impl IntoResponse {
    let (metrics, is_ready, now) = relay.read_core(|core, now| (core.get_metrics(), core.is_ready(), now));
    let certificate_expiry = get_certificate_expiry(&*relay);
    let mut registry = Registry::default();
    registry.register_collector(Box::new(Snapshot {
        id: relay.get_id(),
        is_ready,
        now,
        certificate_expiry,
        metrics,
    }));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a `String` cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], body)
}

#[derive(Debug)]
struct Snapshot {
    id: RelayId,
    is_ready: bool,
    now: Timestamp,
    certificate_expiry: Option<u64>,
    metrics: Metrics,
}

impl Collector for Snapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut writer = Writer(encoder);
        self.write_process_metrics(&mut writer)?;
        write_protocol_metrics(&self.metrics, &mut writer)
    }
}

impl Snapshot {
    fn write_process_metrics(&self, writer: &mut Writer) -> fmt::Result {
        let labels = [("relay", self.id.as_str()), ("version", env!("CARGO_PKG_VERSION"))];
        let help = "The relay's id and version.";
        let mut info = writer.0.encode_descriptor("trackmesh_relay_info", help, None, MetricType::Gauge)?;
        ConstGauge::new(1).encode(info.encode_family(&labels)?)?;

        let is_ready = ConstGauge::new(u64::from(self.is_ready));
        writer.write_value("trackmesh_ready", "1 while the relay serves clients.", is_ready)?;
        let uptime = ConstGauge::new(self.now.duration_since(Timestamp::ZERO).as_secs_f64());
        writer.write_value("trackmesh_uptime_seconds", "Time since the relay started.", uptime)?;
        if let Some(expiry) = self.certificate_expiry {
            let name = "trackmesh_certificate_expiry_timestamp_seconds";
            writer.write_value(name, "When the loaded certificate expires.", ConstGauge::new(expiry))?;
        }

        let usage = getrusage(UsageWho::RUSAGE_SELF).expect("`RUSAGE_SELF` is a valid argument");
        let cpu_seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        writer.write_value(
            "process_cpu_seconds",
            "User and system CPU time.",
            ConstCounter::new(cpu_seconds),
        )?;
        let rss_unit_bytes = if cfg!(target_os = "macos") { 1 } else { 1024 };
        let peak_rss = ConstGauge::new(usage.max_rss() as u64 * rss_unit_bytes);
        writer.write_value("process_resident_memory_max_bytes", "Peak resident set size.", peak_rss)
    }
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

struct Writer<'a>(DescriptorEncoder<'a>);

impl Writer<'_> {
    fn write_value(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    fn write_reasons(&mut self, name: &str, help: &str, counts: &BTreeMap<&str, u64>) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counts.iter().try_for_each(|(reason, count)| {
            ConstCounter::new(*count).encode(encoder.encode_family(&[("reason", *reason)])?)
        })
    }

    fn write_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        let bounds = HISTOGRAM_BOUNDS_MICROS.iter().map(|micros| *micros as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<(f64, u64)> = bounds.zip(histogram.bucket_counts).collect();
        let sample_count = histogram.bucket_counts.iter().sum();
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(histogram.sum.as_secs_f64(), sample_count, &buckets, None)
    }
}
