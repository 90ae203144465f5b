//! The main thread's handle of the threads that serve sessions.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use trackmesh_proto::status::Metrics;
use trackmesh_proto::{CloseReason, RelayCore, RelayId, SessionOptions, Timestamp};
use trackmesh_transport::Connection;

use super::OpenSession;
use super::open_requests::OpenRequest;
use super::protocol_thread::ProtocolThread;
use super::relay_state::{RelayState, SharedState};

/// Far more than one core can keep busy.
const MAX_THREAD_COUNT: usize = 128;

/// A [`RelayCore`] and the threads that drive it.
pub(crate) struct IoDriver(Arc<SharedState>);

impl IoDriver {
    /// `thread_counts` bounds the threads that serve sessions. Ids that two live relays share are sent to `id_conflicts`.
    pub fn new(
        core: RelayCore,
        thread_counts: RangeInclusive<usize>,
        id_conflicts: mpsc::Sender<RelayId>,
    ) -> io::Result<Arc<Self>> {
        let [min_count, max_count] =
            [thread_counts.start(), thread_counts.end()].map(|count| MAX_THREAD_COUNT.min(*count));
        let mut thread = ProtocolThread::new(core, min_count..=max_count, id_conflicts)?;
        let driver = Arc::new(Self(thread.shared.clone()));
        let run_steps = move || loop {
            thread.run_step(Duration::MAX);
        };
        thread::Builder::new().name("trackmesh-proto".into()).spawn(run_steps)?;
        Ok(driver)
    }

    /// Starts a session on `connection`, from which `input` has been read.
    pub async fn open_session(
        &self,
        connection: Connection,
        input: Vec<u8>,
        options: SessionOptions,
    ) -> OpenSession {
        let (sender, receiver) = oneshot::channel();
        self.0.open_requests.push(OpenRequest { connection, input, options, sender });
        self.0.request_section(false);
        receiver.await.expect("the protocol thread answers every request")
    }

    /// Calls `read` in an exclusive section, which stops the data path.
    pub fn read_core<T>(&self, read: impl FnOnce(&RelayCore, Timestamp) -> T) -> T {
        self.run_section(|state, now| read(&state.core, now))
    }

    /// Calls `update` in an exclusive section, then has the threads process its effects.
    pub fn update_core(&self, update: impl FnOnce(&mut RelayCore, Timestamp)) {
        self.run_section(|state, now| update(&mut state.core, now));
    }

    /// Returns the core's metrics, and those of the threads.
    pub fn read_metrics(&self) -> Metrics {
        let SharedState { lock, section_duration, .. } = &*self.0;
        self.run_section(|state, _| {
            let mut metrics = state.core.get_metrics();
            let durations = [
                ("exclusive_section_microseconds", section_duration),
                ("exclusive_lock_wait_microseconds", &lock.exclusive_wait),
                ("shared_lock_wait_microseconds", &lock.shared_wait),
            ];
            metrics
                .counters
                .extend(durations.map(|(name, counter)| (name, counter.get().as_micros() as u64)));
            metrics.counters.insert("sessions_moved_between_threads", state.move_count);
            let workers = state.shards.iter().skip(1).filter(|shard| shard.session_count > 0);
            metrics.gauges.insert("workers", workers.count() as u64);
            metrics
        })
    }

    pub fn close_all_sessions(&self, reason: &CloseReason) {
        self.run_section(|state, now| state.close_all_sessions(now, reason));
    }

    fn run_section<T>(&self, run: impl FnOnce(&mut RelayState, Timestamp) -> T) -> T {
        self.0.run_section(self.0.lock.lock_exclusive(), run)
    }
}
