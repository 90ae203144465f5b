//! The encoding of Prometheus metrics, for relays and gateways.

mod relay;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use trackmesh_proto::status::{HISTOGRAM_BOUNDS_MICROS, Histogram};

pub(crate) use self::relay::get_metrics;
use crate::configuration::ConfigurationStatus;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the answer to a scrape, with the metrics that `write` writes.
pub fn encode_response(write: impl Fn(&mut Writer) -> fmt::Result + Send + Sync + 'static) -> Response {
    let (mut registry, mut body) = (Registry::default(), String::new());
    registry.register_collector(Box::new(FunctionCollector(write)));
    text::encode(&mut body, &registry).expect("writing to a `String` cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], body).into_response()
}

struct FunctionCollector<F>(F);

impl<F> fmt::Debug for FunctionCollector<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FunctionCollector")
    }
}

impl<F: Fn(&mut Writer) -> fmt::Result + Send + Sync + 'static> Collector for FunctionCollector<F> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        self.0(&mut Writer(encoder))
    }
}

/// Writes metric families in the OpenMetrics text format, and escapes label values.
pub struct Writer<'a>(DescriptorEncoder<'a>);

impl Writer<'_> {
    /// Writes what relays and gateways have in common. `certificate_expiry` is Unix time in seconds.
    pub fn write_process_metrics(
        &mut self,
        is_ready: bool,
        uptime: Duration,
        certificate_expiry: Option<u64>,
    ) -> fmt::Result {
        self.write_value(
            "trackmesh_ready",
            "1 while the process serves clients.",
            ConstGauge::new(u64::from(is_ready)),
        )?;
        self.write_value(
            "trackmesh_uptime_seconds",
            "Time since the process started.",
            ConstGauge::new(uptime.as_secs_f64()),
        )?;
        if let Some(expiry) = certificate_expiry {
            let name = "trackmesh_certificate_expiry_timestamp_seconds";
            self.write_value(name, "When the loaded certificate expires.", ConstGauge::new(expiry))?;
        }
        self.write_value(
            "trackmesh_reload_failed",
            "1 while a file is invalid and its last good content is in use.",
            ConstGauge::new(u64::from(trackmesh_service::has_reload_failed())),
        )?;
        let dropped_lines = ConstCounter::new(trackmesh_service::get_dropped_log_line_count());
        self.write_value(
            "trackmesh_log_lines_dropped",
            "Log lines dropped because stderr was full.",
            dropped_lines,
        )?;
        let usage = getrusage(UsageWho::RUSAGE_SELF).expect("`RUSAGE_SELF` is a valid argument");
        let cpu_seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
        self.write_value("process_cpu_seconds", "User and system CPU time.", ConstCounter::new(cpu_seconds))?;
        let rss_unit_bytes = if cfg!(target_os = "macos") { 1 } else { 1024 };
        let peak_rss = ConstGauge::new(usage.max_rss() as u64 * rss_unit_bytes);
        self.write_value("process_resident_memory_max_bytes", "Peak resident set size.", peak_rss)
    }

    /// Writes the digests, and the state of the deny list.
    pub fn write_configuration_metrics(&mut self, configuration: &ConfigurationStatus) -> fmt::Result {
        let ConfigurationStatus { digest, token_key_digest, deny_list, .. } = configuration;
        let labels = [
            ("group", configuration.get_group()),
            ("configuration", digest),
            ("token_keys", token_key_digest.as_deref().unwrap_or_default()),
            ("deny_list", &deny_list.digest),
        ];
        self.write_family(
            "trackmesh_digest_info",
            "The digests of what is in force.",
            [(labels, ConstGauge::new(1))],
        )?;
        let gauges = [
            ("entries", "The entries in force.", Some(deny_list.entry_count as f64)),
            ("version", "The `version` in force.", deny_list.version.map(|version| version as f64)),
            (
                "failed",
                "1 while the list at the URL cannot be read, applied or saved.",
                deny_list.url.as_ref().map(|_| f64::from(deny_list.error.is_some())),
            ),
            (
                "age_seconds",
                "Time since a poll has confirmed the list in force.",
                deny_list.age_ms.map(|age| age as f64 / 1e3),
            ),
        ];
        for (name, help, value) in gauges {
            if let Some(value) = value {
                self.write_value(&format!("trackmesh_deny_list_{name}"), help, ConstGauge::new(value))?;
            }
        }
        Ok(())
    }

    pub fn write_value(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    pub fn write_reasons(&mut self, name: &str, help: &str, counts: &BTreeMap<&str, u64>) -> fmt::Result {
        let series = counts.iter().map(|(reason, count)| ([("reason", *reason)], ConstCounter::new(*count)));
        self.write_family(name, help, series)
    }

    /// Writes nothing if `series` is empty.
    pub fn write_family<'a, const LABEL_COUNT: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = ([(&'a str, &'a str); LABEL_COUNT], impl EncodeMetric)>,
    ) -> fmt::Result {
        let mut series = series.into_iter().peekable();
        let Some((_, first)) = series.peek() else { return Ok(()) };
        let mut encoder = self.0.encode_descriptor(name, help, None, first.metric_type())?;
        series.try_for_each(|(labels, metric)| metric.encode(encoder.encode_family(&labels)?))
    }

    fn write_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        let bounds = HISTOGRAM_BOUNDS_MICROS.iter().map(|micros| *micros as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<(f64, u64)> = bounds.zip(histogram.bucket_counts).collect();
        let sample_count = histogram.bucket_counts.iter().sum();
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(histogram.sum.as_secs_f64(), sample_count, &buckets, None)
    }
}
