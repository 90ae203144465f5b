//! Samples the totals of a relay's links, and scans their tracks on demand.

use std::collections::{HashMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use trackmesh_proto::status::LinkSample;
use trackmesh_proto::{Prefix, RelayCore, TrackScan};

use super::content::{TrackSummaries, summarize_links};
use super::{LAGGING_THRESHOLD, LinkState, LinkStatus, LinkTraffic};
use crate::Relay;
use crate::slices::process_slices;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A bit rate is the mean since the oldest sample, which spans a few groups.
const SAMPLE_COUNT: usize = 4;
/// The result of a scan is reused for this many times its duration, which bounds the cost of frequent requests.
const SCAN_REUSE_FACTOR: u32 = 10;

pub(crate) struct LinkMonitor {
    relay: Arc<dyn Relay>,
    /// By session id, oldest first.
    samples: Mutex<VecDeque<HashMap<u64, LinkSample>>>,
    scan_request: Notify,
    last_scan: watch::Sender<Scan>,
}

struct Scan {
    summaries: TrackSummaries,
    expires_at: Instant,
}

impl LinkMonitor {
    pub fn new(relay: Arc<dyn Relay>) -> Self {
        let last_scan = watch::Sender::new(Scan { summaries: HashMap::new(), expires_at: Instant::now() });
        Self { relay, samples: Mutex::default(), scan_request: Notify::new(), last_scan }
    }

    /// Does the background work, and never returns.
    pub async fn run_tasks(&self) {
        tokio::join!(self.sample_totals(), self.serve_scan_requests());
    }

    /// Lists the links, worst state first. If a scan takes longer than `scan_timeout`, the previous one is used.
    pub async fn list_links(&self, scan_timeout: Duration) -> Vec<LinkStatus> {
        let mut scans = self.last_scan.subscribe();
        if self.is_scan_due() {
            self.scan_request.notify_one();
            let _ = timeout(scan_timeout, scans.changed()).await;
        }
        self.read_links()
    }

    /// Like [`Self::list_links`], with the content of the previous scan.
    pub fn read_links(&self) -> Vec<LinkStatus> {
        let (current, samples) = (self.relay.read_core(RelayCore::sample_links), self.samples.lock());
        let down_links =
            self.relay.get_outages().list_down_links(&self.relay.list_peer_addresses(), &current);
        let mut links = Vec::from_iter(current.into_iter().map(|sample| {
            let oldest = samples.front().and_then(|oldest| oldest.get(&sample.session));
            build_status(sample, oldest.unwrap_or(&LinkSample::default()), &self.last_scan.borrow().summaries)
        }));
        links.extend(down_links);
        links.sort_by(|left, right| (left.state, &left.peer).cmp(&(right.state, &right.peer)));
        links
    }

    fn is_scan_due(&self) -> bool {
        self.last_scan.borrow().expires_at <= Instant::now()
    }

    async fn sample_totals(&self) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let (current, mut samples) = (self.relay.read_core(RelayCore::sample_links), self.samples.lock());
            if samples.len() == SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back(current.into_iter().map(|sample| (sample.session, sample)).collect());
        }
    }

    async fn serve_scan_requests(&self) {
        loop {
            self.scan_request.notified().await;
            if self.is_scan_due() {
                let (start, summaries) = (Instant::now(), self.scan_tracks().await);
                let expires_at = Instant::now() + start.elapsed() * SCAN_REUSE_FACTOR;
                self.last_scan.send_replace(Scan { summaries, expires_at });
            }
        }
    }

    async fn scan_tracks(&self) -> TrackSummaries {
        // One list of all tracks would be reallocated under the relay's lock.
        let (mut scan, mut slices) = (TrackScan::new(&Prefix::root()), Vec::new());
        let read_slice = |core: &RelayCore, now| {
            let tracks = slices.push_mut(Vec::new());
            core.scan_tracks(now, &mut scan, |track| {
                tracks.extend(track.into_traffic());
                ControlFlow::Continue(())
            })
        };
        let slice_count = self.relay.read_in_slices(read_slice).await;
        process_slices(slice_count, move || summarize_links(slices.iter().flatten())).await
    }
}

fn build_status(sample: LinkSample, oldest: &LinkSample, summaries: &TrackSummaries) -> LinkStatus {
    let elapsed = sample.uptime.saturating_sub(oldest.uptime).max(SAMPLE_INTERVAL / 4);
    let [inbound, outbound] = [false, true]
        .map(|is_outbound| summaries.get(&(sample.session, is_outbound)).cloned().unwrap_or_default());
    let build_traffic = |total_bytes: u64, old_total_bytes: u64, lag: Duration, content| LinkTraffic {
        bits_per_second: (8.0 * total_bytes.saturating_sub(old_total_bytes) as f64 / elapsed.as_secs_f64())
            as u64,
        total_bytes,
        lag_ms: lag.as_millis() as u64,
        content,
    };
    LinkStatus {
        state: match sample.is_usable {
            false => LinkState::Silent,
            true if sample.outbound_lag.max(sample.inbound_lag) >= LAGGING_THRESHOLD => LinkState::Lagging,
            true => LinkState::Up,
        },
        duration_ms: sample.uptime.as_millis() as u64,
        inbound: build_traffic(
            sample.received_bytes,
            oldest.received_bytes,
            inbound.max_queue_delay.max(sample.inbound_lag),
            inbound.content,
        ),
        outbound: build_traffic(sample.sent_bytes, oldest.sent_bytes, sample.outbound_lag, outbound.content),
        peer: sample.peer,
        admin_address: Some(sample.admin_address),
        ..LinkStatus::default()
    }
}
