//! What one viewer has requested and received, for `trace --viewer`, the session's last record and the metrics.
//!
//! It is updated for each request and each group, and never for each frame.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use trackmesh_admin::gateway::{DeliveryTotals, ViewerSubscription};

use crate::names::is_catalog_name;
use crate::refusal::truncate_text;

/// Holds a wall of 12 previews with their catalogs, and a few flips.
const MAX_RECORDS: usize = 32;
/// A request this soon after one for the broadcast's catalog, or for the track's properties, belongs to the same join.
const JOIN_WINDOW: Duration = Duration::from_secs(3);
const JOIN_BOUNDS_SECONDS: [f64; 12] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.35, 0.5, 1.0, 2.5, 5.0];

/// The totals of all viewers.
pub(crate) struct ViewerMetrics {
    pub join_seconds: Histogram,
    pub aborted_group_count: AtomicU64,
}

impl Default for ViewerMetrics {
    fn default() -> Self {
        Self { join_seconds: Histogram::new(JOIN_BOUNDS_SECONDS), aborted_group_count: AtomicU64::new(0) }
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum GroupOutcome {
    Delivered,
    Skipped,
    Aborted,
}

pub(crate) struct ViewerLog {
    start_time: Instant,
    metrics: Arc<ViewerMetrics>,
    state: Mutex<LogState>,
}

#[derive(Default)]
struct LogState {
    records: VecDeque<Arc<TrackRecord>>,
    /// The number of subscriptions to each broadcast, without those to catalogs.
    broadcasts: BTreeMap<Arc<str>, u32>,
    summary: ViewerSummary,
}

/// The totals of one session.
#[derive(Clone, Copy, Default)]
pub(crate) struct ViewerSummary {
    pub subscription_count: u64,
    pub failed_request_count: u64,
    pub max_join_ms: Option<u64>,
    pub totals: DeliveryTotals,
}

/// One track that a viewer has requested.
pub(crate) struct TrackRecord {
    broadcast: Arc<str>,
    track: String,
    request_time: Instant,
    /// When the viewer requested the catalog that led to this request, and how long that took.
    catalog: Option<(Instant, Duration)>,
    has_first_frame: AtomicBool,
    state: Mutex<RecordState>,
}

#[derive(Default)]
struct RecordState {
    is_subscribed: bool,
    has_ended: bool,
    error: Option<String>,
    mesh_duration: Option<Duration>,
    join_duration: Option<Duration>,
    queue_delay: Duration,
    totals: DeliveryTotals,
}

/// Dropping it records the subscription's end.
pub(crate) struct ActiveSubscription<'a> {
    log: &'a ViewerLog,
    record: &'a TrackRecord,
}

impl Drop for ActiveSubscription<'_> {
    fn drop(&mut self) {
        self.log.end_subscription(self.record);
    }
}

fn to_millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

fn add_group(totals: &mut DeliveryTotals, outcome: GroupOutcome, queue_delay: Duration) {
    *match outcome {
        GroupOutcome::Delivered => &mut totals.delivered_groups,
        GroupOutcome::Skipped => &mut totals.skipped_groups,
        GroupOutcome::Aborted => &mut totals.aborted_groups,
    } += 1;
    totals.max_queue_delay_ms = totals.max_queue_delay_ms.max(to_millis(queue_delay));
}

impl TrackRecord {
    /// Returns whether the gateway's answer to the request is still to be recorded.
    pub(crate) fn awaits_answer(&self) -> bool {
        let state = self.state.lock();
        state.mesh_duration.is_none() && state.error.is_none()
    }
}

impl ViewerLog {
    pub(crate) fn new(metrics: Arc<ViewerMetrics>) -> Self {
        Self { start_time: Instant::now(), metrics, state: Mutex::default() }
    }

    /// Returns the record of a request. A subscription continues that of the request for the track's properties.
    pub(crate) fn record_request(&self, broadcast: &str, track: &str) -> Arc<TrackRecord> {
        let (broadcast, track, request_time) =
            (truncate_text(broadcast), truncate_text(track), Instant::now());
        let records = &mut self.state.lock().records;
        let is_recent = |record: &&Arc<TrackRecord>| request_time - record.request_time < JOIN_WINDOW;
        let mut related =
            records.iter().rev().take_while(is_recent).filter(|record| *record.broadcast == broadcast);
        // Only the first request for a track since the catalog is part of the join.
        let latest = related.find(|record| record.track == track || is_catalog_name(&record.track));
        let catalog = match latest.map(|record| (record, record.state.lock())) {
            Some((record, state)) if record.track == track => {
                if !state.is_subscribed && state.error.is_none() {
                    return record.clone();
                }
                None
            }
            Some((record, state)) if !is_catalog_name(&track) => {
                state.join_duration.map(|duration| (record.request_time, duration))
            }
            _ => None,
        };
        let (broadcast, has_first_frame, state) =
            (broadcast.into(), AtomicBool::new(false), Mutex::default());
        let record =
            Arc::new(TrackRecord { broadcast, track, request_time, catalog, has_first_frame, state });
        if records.len() == MAX_RECORDS {
            // A long subscription outlasts the records of later flips.
            let is_over = |record: &Arc<TrackRecord>| Arc::strong_count(record) == 1;
            records.remove(records.iter().position(is_over).unwrap_or(0));
        }
        records.push_back(record.clone());
        record
    }

    /// Records that the gateway has the track, or why it does not.
    pub(crate) fn record_answer(&self, record: &TrackRecord, result: Result<(), String>) {
        self.state.lock().summary.failed_request_count += u64::from(result.is_err());
        let mut state = record.state.lock();
        match result {
            Ok(()) => _ = state.mesh_duration.get_or_insert(record.request_time.elapsed()),
            Err(error) => state.error = Some(error),
        }
    }

    pub(crate) fn start_subscription<'a>(&'a self, record: &'a TrackRecord) -> ActiveSubscription<'a> {
        let mut state = self.state.lock();
        state.summary.subscription_count += 1;
        if !is_catalog_name(&record.track) {
            *state.broadcasts.entry(record.broadcast.clone()).or_default() += 1;
        }
        record.state.lock().is_subscribed = true;
        ActiveSubscription { log: self, record }
    }

    fn end_subscription(&self, record: &TrackRecord) {
        let broadcasts = &mut self.state.lock().broadcasts;
        if !is_catalog_name(&record.track)
            && let Some(count @ 2..) = broadcasts.remove(&record.broadcast)
        {
            broadcasts.insert(record.broadcast.clone(), count - 1);
        }
        record.state.lock().has_ended = true;
    }

    /// Records that a group's first frame has been passed to the transport.
    pub(crate) fn record_keyframe(&self, record: &TrackRecord) {
        if record.has_first_frame.swap(true, Relaxed) {
            return;
        }
        let duration = record.catalog.map_or(record.request_time, |(time, _)| time).elapsed();
        record.state.lock().join_duration = Some(duration);
        if !is_catalog_name(&record.track) {
            self.metrics.join_seconds.observe(duration.as_secs_f64());
            let summary = &mut self.state.lock().summary;
            summary.max_join_ms = summary.max_join_ms.max(Some(to_millis(duration)));
        }
    }

    pub(crate) fn record_group(&self, record: &TrackRecord, outcome: GroupOutcome, queue_delay: Duration) {
        if outcome == GroupOutcome::Aborted {
            self.metrics.aborted_group_count.fetch_add(1, Relaxed);
        }
        add_group(&mut self.state.lock().summary.totals, outcome, queue_delay);
        let mut state = record.state.lock();
        state.queue_delay = queue_delay;
        add_group(&mut state.totals, outcome, queue_delay);
    }

    pub(crate) fn get_summary(&self) -> ViewerSummary {
        self.state.lock().summary
    }

    pub(crate) fn visit_broadcasts(&self, visit: impl FnMut(&Arc<str>)) {
        self.state.lock().broadcasts.keys().for_each(visit);
    }

    pub(crate) fn list_subscriptions(&self) -> Vec<ViewerSubscription> {
        let describe_record = |record: &Arc<TrackRecord>| {
            let state = record.state.lock();
            let name = match (&state.error, state.has_ended, state.is_subscribed) {
                (Some(_), ..) => "failed",
                (_, true, _) => "ended",
                (.., true) => "active",
                _ => "requested",
            };
            let own_catalog_duration = state.join_duration.filter(|_| is_catalog_name(&record.track));
            ViewerSubscription {
                broadcast: record.broadcast.to_string(),
                track: record.track.clone(),
                start_ms: to_millis(record.request_time - self.start_time),
                state: name.into(),
                error: state.error.clone(),
                catalog_ms: record
                    .catalog
                    .map(|(_, duration)| duration)
                    .or(own_catalog_duration)
                    .map(to_millis),
                mesh_ms: state.mesh_duration.map(to_millis),
                first_keyframe_ms: state
                    .join_duration
                    .filter(|_| own_catalog_duration.is_none())
                    .map(to_millis),
                queue_delay_ms: to_millis(state.queue_delay),
                totals: state.totals,
            }
        };
        self.state.lock().records.iter().map(describe_record).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_an_active_subscription_among_later_requests() {
        let log = ViewerLog::new(Arc::default());
        let record = log.record_request("/cam-0", "audio");
        let _active = log.start_subscription(&record);
        (1..100).for_each(|index| drop(log.record_request(&format!("/cam-{index}"), "hd")));
        let subscriptions = log.list_subscriptions();
        assert_eq!((subscriptions.len(), &*subscriptions[0].state), (MAX_RECORDS, "active"));
        assert_eq!(subscriptions[MAX_RECORDS - 1].broadcast, "/cam-99");
    }
}
