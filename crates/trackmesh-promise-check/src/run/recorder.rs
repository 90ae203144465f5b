//! The clock and the history that all tasks of a run share.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use crate::history::History;
use crate::plan::{INITIAL_EDIT_TIME, Plan, Seconds};

#[derive(Clone)]
pub struct Recorder {
    clock_start: Arc<OnceLock<Instant>>,
    history: Arc<Mutex<History>>,
}

impl Recorder {
    pub fn new(plan: &Plan) -> Self {
        Self { clock_start: Arc::default(), history: Arc::new(Mutex::new(History::new(plan))) }
    }

    /// Until this call, the time is `INITIAL_EDIT_TIME`.
    pub fn start_clock(&self) {
        self.clock_start.get_or_init(Instant::now);
    }

    pub fn get_time(&self) -> Seconds {
        INITIAL_EDIT_TIME + self.clock_start.get().map_or(0.0, |start| start.elapsed().as_secs_f64())
    }

    pub async fn sleep_until(&self, time: Seconds) {
        if let Ok(duration) = Duration::try_from_secs_f64(time - self.get_time()) {
            tokio::time::sleep(duration).await;
        }
    }

    /// Calls `update` with the history and the current time.
    pub fn update_history<T>(&self, update: impl FnOnce(&mut History, Seconds) -> T) -> T {
        let time = self.get_time();
        update(&mut self.history.lock().expect("no task panics while it holds the history"), time)
    }
}
