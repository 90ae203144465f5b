//! The established sessions, and the totals of those that have ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::oneshot;
use trackmesh_admin::gateway::{BroadcastAudience, ViewerSession};
use trackmesh_service::log_limited;

use crate::link::Transport;
use crate::refusal::Refusal;
use crate::viewer_log::{ViewerLog, ViewerSummary};

/// The addresses of encoders that are remembered.
const MAX_ENCODER_ADDRESSES: usize = 4096;
/// The connections from an encoder's address that pass the queue for handshakes, for each of its sessions.
const ENCODER_PASS_COUNT: u32 = 8;

/// The ended sessions that `GET /v1/viewers` can still show.
const MAX_ENDED_SESSIONS: usize = 1024;
/// The sessions in one answer of `GET /v1/viewers`.
const MAX_LISTED_SESSIONS: usize = 100;
/// The broadcasts that have a series of their own in the metrics.
const MAX_LISTED_BROADCASTS: usize = 100;

/// One element of `GET /v1/sessions`. The counters are up to 1 s old.
#[derive(Clone, Serialize)]
pub(crate) struct SessionStatus {
    pub id: u64,
    pub address: SocketAddr,
    #[serde(skip)]
    pub worker_index: usize,
    pub kind: SessionKind,
    pub transport: Transport,
    pub version: String,
    pub path: String,
    pub token_id: Option<String>,
    pub subject: Option<String>,
    pub source_priority: u8,
    pub rewind_ms: u64,
    #[serde(skip)]
    pub log: Arc<ViewerLog>,
    #[serde(flatten)]
    pub activity: Activity,
}

#[derive(Clone, Default, Serialize)]
pub(crate) struct Activity {
    pub broadcasts: Vec<String>,
    pub uptime_ms: u128,
    pub rtt_ms: Option<f64>,
    pub bytes_sent: Option<u64>,
    pub bytes_received: Option<u64>,
}

/// What a session's transport has measured.
pub(crate) struct LinkStats {
    pub rtt: Option<Duration>,
    pub bytes_sent: Option<u64>,
    pub bytes_received: Option<u64>,
}

#[derive(Clone, Copy, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum SessionKind {
    Publisher,
    Subscriber,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Totals {
    pub accepted_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub refusal_counts: BTreeMap<&'static str, u64>,
}

pub(crate) struct SessionTable(Mutex<State>);

#[derive(Default)]
struct State {
    sessions: BTreeMap<u64, (SessionStatus, Instant)>,
    /// Oldest first, each with its start and the reason for its end.
    ended_sessions: VecDeque<(SessionStatus, Instant, String)>,
    /// For each subscriber of each worker, the signal that closes it in an overload.
    viewers: Vec<BTreeMap<u64, oneshot::Sender<()>>>,
    encoder_passes: HashMap<IpAddr, u32>,
    totals: Totals,
}

impl SessionTable {
    pub(crate) fn new(worker_count: usize) -> Self {
        let viewers = (0..worker_count).map(|_| BTreeMap::new()).collect();
        Self(Mutex::new(State { viewers, ..State::default() }))
    }

    /// Assigns `status.id`. Returns it, and the signal that closes the session in an overload.
    pub(crate) fn insert_session(
        &self,
        mut status: SessionStatus,
        max_sessions: usize,
    ) -> Result<(u64, oneshot::Receiver<()>), Refusal> {
        let mut state = self.0.lock();
        if state.sessions.len() >= max_sessions {
            return Err(Refusal::TooManySessions { max_sessions });
        }
        state.totals.accepted_count += 1;
        let (id, (sender, receiver)) = (state.totals.accepted_count, oneshot::channel());
        if status.kind == SessionKind::Subscriber {
            state.viewers[status.worker_index].insert(id, sender);
        }
        status.id = id;
        state.sessions.insert(id, (status, Instant::now()));
        Ok((id, receiver))
    }

    /// Returns the bytes sent since the last call. A session that has had `broadcasts` is a publisher from then on.
    pub(crate) fn update_session(&self, id: u64, stats: LinkStats, broadcasts: Vec<String>) -> u64 {
        let State { sessions, viewers, encoder_passes, totals, .. } = &mut *self.0.lock();
        let Some((status, start_time)) = sessions.get_mut(&id) else { return 0 };
        if !broadcasts.is_empty() {
            status.kind = SessionKind::Publisher;
            viewers[status.worker_index].remove(&id);
            if status.activity.broadcasts.is_empty() {
                if encoder_passes.len() >= MAX_ENCODER_ADDRESSES {
                    encoder_passes.extract_if(|_, _| true).next();
                }
                let pass_count = encoder_passes.entry(status.address.ip()).or_default();
                *pass_count = pass_count.saturating_add(ENCODER_PASS_COUNT);
            }
        }
        let count_new_bytes =
            |new: Option<u64>, old: Option<u64>| new.unwrap_or(0).saturating_sub(old.unwrap_or(0));
        let sent_byte_count = count_new_bytes(stats.bytes_sent, status.activity.bytes_sent);
        totals.bytes_sent += sent_byte_count;
        totals.bytes_received += count_new_bytes(stats.bytes_received, status.activity.bytes_received);
        status.activity = Activity {
            broadcasts,
            uptime_ms: start_time.elapsed().as_millis(),
            rtt_ms: stats.rtt.map(|rtt| rtt.as_micros() as f64 / 1e3),
            bytes_sent: stats.bytes_sent,
            bytes_received: stats.bytes_received,
        };
        sent_byte_count
    }

    /// Returns whether a connection from `address` may be that of a returning encoder.
    pub(crate) fn take_encoder_pass(&self, address: IpAddr) -> bool {
        let passes = &mut self.0.lock().encoder_passes;
        let Some(count) = passes.remove(&address) else { return false };
        passes.extend((count > 1).then_some((address, count - 1)));
        true
    }

    /// Logs the session's one closing record.
    pub(crate) fn remove_session(&self, id: u64, reason: String) {
        let mut state = self.0.lock();
        let Some((status, start_time)) = state.sessions.remove(&id) else { return };
        state.viewers[status.worker_index].remove(&id);
        if state.ended_sessions.len() == MAX_ENDED_SESSIONS {
            state.ended_sessions.pop_front();
        }
        state.ended_sessions.push_back((status.clone(), start_time, reason.clone()));
        drop(state);
        let ViewerSummary { subscription_count, failed_request_count, max_join_ms, totals } =
            status.log.get_summary();
        tracing::info!(
            session = id,
            reason,
            kind = if status.kind == SessionKind::Publisher { "publisher" } else { "subscriber" },
            transport = %status.transport,
            duration_ms = status.activity.uptime_ms as u64,
            rewind_ms = status.rewind_ms,
            rtt_ms = status.activity.rtt_ms,
            bytes_sent = status.activity.bytes_sent,
            bytes_received = status.activity.bytes_received,
            subscriptions = subscription_count,
            failed_requests = failed_request_count,
            max_join_ms,
            delivered_groups = totals.delivered_groups,
            skipped_groups = totals.skipped_groups,
            aborted_groups = totals.aborted_groups,
            max_queue_delay_ms = totals.max_queue_delay_ms,
            "session closed"
        );
    }

    /// Returns the latest open and ended sessions whose subject, token id, id, address or IP address is `key`, oldest first.
    pub(crate) fn find_viewers(&self, key: &str) -> Vec<ViewerSession> {
        let (id, address, ip_address) = (key.parse().ok(), key.parse().ok(), key.parse().ok());
        let is_match = |status: &SessionStatus| {
            [&status.subject, &status.token_id].into_iter().flatten().any(|name| name == key)
                || id == Some(status.id)
                || address == Some(status.address)
                || ip_address == Some(status.address.ip().to_canonical())
        };
        let state = self.0.lock();
        let open = state.sessions.values().rev().map(|(status, start_time)| (status, start_time, None));
        let ended = state
            .ended_sessions
            .iter()
            .rev()
            .map(|(status, start_time, reason)| (status, start_time, Some(reason)));
        let matches = open.chain(ended).filter(|(status, ..)| is_match(status)).take(MAX_LISTED_SESSIONS);
        let mut matches =
            Vec::from_iter(matches.map(|(status, time, reason)| (status.clone(), *time, reason.cloned())));
        drop(state);
        matches.sort_by_key(|(status, ..)| status.id);
        let describe_session =
            |(status, start_time, end_reason): (SessionStatus, Instant, _)| ViewerSession {
                id: status.id,
                address: status.address.to_string(),
                subject: status.subject,
                token_id: status.token_id,
                transport: status.transport.to_string(),
                version: status.version,
                rewind_ms: status.rewind_ms,
                start_time_ms: UNIX_EPOCH
                    .elapsed()
                    .unwrap_or_default()
                    .saturating_sub(start_time.elapsed())
                    .as_millis() as u64,
                uptime_ms: status.activity.uptime_ms as u64,
                rtt_ms: status.activity.rtt_ms,
                end_reason,
                totals: status.log.get_summary().totals,
                subscriptions: status.log.list_subscriptions(),
            };
        matches.into_iter().map(describe_session).collect()
    }

    /// Returns the most watched broadcasts, and the sum of the viewers of all others.
    pub(crate) fn count_audiences(&self) -> (Vec<BroadcastAudience>, u64) {
        let logs = Vec::from_iter(self.0.lock().sessions.values().map(|(status, _)| status.log.clone()));
        let mut counts = HashMap::<Arc<str>, u64>::new();
        logs.iter()
            .for_each(|log| log.visit_broadcasts(|name| *counts.entry(name.clone()).or_default() += 1));
        let mut counts = Vec::from_iter(counts.into_iter().map(|(name, count)| (Reverse(count), name)));
        counts.sort_unstable();
        let remainder = counts.iter().skip(MAX_LISTED_BROADCASTS).map(|(count, _)| count.0).sum();
        let to_audience = |(Reverse(viewers), name): (_, Arc<str>)| BroadcastAudience {
            broadcast: name.to_string(),
            viewers,
        };
        (counts.into_iter().take(MAX_LISTED_BROADCASTS).map(to_audience).collect(), remainder)
    }

    pub(crate) fn close_newest_viewers(&self, worker_index: usize, count: usize) {
        let mut state = self.0.lock();
        // Sending fails only if the session has just closed.
        std::iter::from_fn(|| state.viewers[worker_index].pop_last())
            .take(count)
            .for_each(|(_, sender)| _ = sender.send(()));
    }

    pub(crate) fn count_refusal(&self, name: &'static str) {
        *self.0.lock().totals.refusal_counts.entry(name).or_default() += 1;
    }

    /// Counts `refusal`, and logs it unless a shutdown is the cause.
    pub(crate) fn record_refusal(&self, refusal: &Refusal) {
        self.count_refusal(refusal.get_name());
        if !matches!(refusal, Refusal::Draining) {
            log_limited!(warn, 20, reason = refusal.to_string(), "session refused");
        }
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.0.lock().sessions.len()
    }

    pub(crate) fn count_viewers(&self) -> usize {
        self.0.lock().viewers.iter().map(BTreeMap::len).sum()
    }

    pub(crate) fn count_worker_viewers(&self, worker_index: usize) -> usize {
        self.0.lock().viewers[worker_index].len()
    }

    pub(crate) fn list_sessions(&self) -> Vec<SessionStatus> {
        self.0.lock().sessions.values().map(|(status, _)| status.clone()).collect()
    }

    pub(crate) fn get_totals(&self) -> Totals {
        self.0.lock().totals.clone()
    }
}
