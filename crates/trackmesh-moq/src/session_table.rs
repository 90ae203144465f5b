//! The established sessions, and the totals of those that have ended.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::oneshot;
use trackmesh_service::log_limited;

use crate::refusal::Refusal;
use crate::session::Transport;

/// One element of `GET /v1/sessions`. The counters are up to 1 s old.
#[derive(Clone, Serialize)]
pub(crate) struct SessionStatus {
    pub id: u64,
    pub address: SocketAddr,
    pub kind: SessionKind,
    pub transport: Transport,
    pub version: String,
    pub path: String,
    pub token_id: Option<String>,
    pub subject: Option<String>,
    pub source_priority: u8,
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

#[derive(Default)]
pub(crate) struct SessionTable(Mutex<State>);

#[derive(Default)]
struct State {
    sessions: BTreeMap<u64, (SessionStatus, Instant)>,
    /// For each subscriber, the signal that closes it in an overload.
    viewers: BTreeMap<u64, oneshot::Sender<()>>,
    totals: Totals,
}

impl SessionTable {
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
            state.viewers.insert(id, sender);
        }
        status.id = id;
        state.sessions.insert(id, (status, Instant::now()));
        Ok((id, receiver))
    }

    /// A session that has had `broadcasts` is a publisher from then on.
    pub(crate) fn update_session(&self, id: u64, session: &moq_net::Session, broadcasts: Vec<String>) {
        let stats = session.stats();
        let State { sessions, viewers, totals } = &mut *self.0.lock();
        let Some((status, start_time)) = sessions.get_mut(&id) else { return };
        if !broadcasts.is_empty() {
            status.kind = SessionKind::Publisher;
            viewers.remove(&id);
        }
        let count_new_bytes =
            |new: Option<u64>, old: Option<u64>| new.unwrap_or(0).saturating_sub(old.unwrap_or(0));
        totals.bytes_sent += count_new_bytes(stats.bytes_sent, status.activity.bytes_sent);
        totals.bytes_received += count_new_bytes(stats.bytes_received, status.activity.bytes_received);
        status.activity = Activity {
            broadcasts,
            uptime_ms: start_time.elapsed().as_millis(),
            rtt_ms: stats.rtt.map(|rtt| rtt.as_micros() as f64 / 1e3),
            bytes_sent: stats.bytes_sent,
            bytes_received: stats.bytes_received,
        };
    }

    pub(crate) fn remove_session(&self, id: u64) {
        let mut state = self.0.lock();
        state.sessions.remove(&id);
        state.viewers.remove(&id);
    }

    pub(crate) fn close_newest_viewers(&self, count: usize) {
        let mut state = self.0.lock();
        // Sending fails only if the session has just closed.
        std::iter::from_fn(|| state.viewers.pop_last())
            .take(count)
            .for_each(|(_, sender)| _ = sender.send(()));
    }

    /// Counts `refusal`, and logs it unless a shutdown is the cause.
    pub(crate) fn record_refusal(&self, refusal: &Refusal) {
        *self.0.lock().totals.refusal_counts.entry(refusal.get_name()).or_default() += 1;
        if !matches!(refusal, Refusal::Draining) {
            log_limited!(warn, 20, reason = refusal.to_string(), "session refused");
        }
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.0.lock().sessions.len()
    }

    pub(crate) fn count_viewers(&self) -> usize {
        self.0.lock().viewers.len()
    }

    pub(crate) fn list_sessions(&self) -> Vec<SessionStatus> {
        self.0.lock().sessions.values().map(|(status, _)| status.clone()).collect()
    }

    pub(crate) fn get_totals(&self) -> Totals {
        self.0.lock().totals.clone()
    }
}
