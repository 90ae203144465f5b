//! The load driver: one publisher and any number of subscribers on one system's mesh.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinHandle;

use crate::environment::Environment;
use crate::frames::{FRAME_RATE, FrameFormat, FrameHeader, Selector, read_clock, sleep_until};
use crate::mesh::{Mesh, Topology};
use crate::recorder::Recorder;
use crate::systems::{Publisher, Subscriber, System};

/// How far an unpaced publisher may be ahead of the slowest subscriber. Only Zenoh has end-to-end
/// backpressure of its own, so the driver supplies it for every system.
const UNPACED_WINDOW_FRAMES: u64 = 50_000;
const CONCURRENT_CONNECT_COUNT: usize = 16;
const MAX_BATCH_FRAMES: u64 = 256;
/// Time for subscriptions and announcements to cross the mesh before the first frame.
const SETTLE_DELAY: Duration = Duration::from_millis(300);
/// A frame that has not arrived this long after the last one was published counts as lost.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Workload {
    pub topology: Topology,
    /// Cores for each relay; `None` is the system's default.
    pub core_count: Option<usize>,
    pub track_count: usize,
    pub format: FrameFormat,
    pub subscriber_count: usize,
    /// If set, each subscriber takes one track. Otherwise it takes all.
    pub subscribers_per_track: Option<usize>,
    /// Whether frames are evenly spaced at [`FRAME_RATE`], open-loop.
    pub is_paced: bool,
}

pub struct Driver<'a> {
    /// The recorders of the workload's own subscribers.
    pub recorders: Vec<Arc<Recorder>>,
    subscribers: Vec<Box<dyn Subscriber>>,
    pub mesh: Mesh,
    environment: &'a Environment,
    system: &'a dyn System,
    workload: Workload,
}

/// A running publisher.
pub struct Publication {
    /// The end of the warm-up.
    pub start_time: Duration,
    stop_time: Arc<OnceLock<Duration>>,
    task: JoinHandle<Result<(Box<dyn Publisher>, Sequences)>>,
}

/// The sequences, of every track, that were due after the warm-up.
pub type Sequences = std::ops::Range<u64>;

impl<'a> Driver<'a> {
    /// Starts the relays and the workload's subscribers.
    pub async fn start(
        environment: &'a Environment,
        system: &'a dyn System,
        workload: Workload,
    ) -> Result<Self> {
        let core_count = workload.core_count.unwrap_or(system.get_core_count());
        let mesh = Mesh::start(environment, system, workload.topology, core_count).await?;
        let mut driver =
            Self { recorders: Vec::new(), subscribers: Vec::new(), mesh, environment, system, workload };
        let selectors = (0..workload.subscriber_count).map(|index| {
            workload.subscribers_per_track.map_or(Selector::All, |divisor| Selector::Track(index / divisor))
        });
        let connections = stream::iter(selectors).map(|selector| driver.start_subscriber(selector));
        (driver.subscribers, driver.recorders) =
            connections.buffered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        Ok(driver)
    }

    async fn start_subscriber(&self, selector: Selector) -> Result<(Box<dyn Subscriber>, Arc<Recorder>)> {
        let (mut subscriber, recorder) = self.connect_subscriber().await?;
        recorder.lock_history().expected_tracks = selector.list_tracks(self.workload.track_count);
        subscriber.edit_interest(selector, None).await?;
        Ok((subscriber, recorder))
    }

    /// Adds a subscriber that takes every track.
    pub async fn add_subscriber(&mut self) -> Result<()> {
        let (subscriber, recorder) = self.start_subscriber(Selector::All).await?;
        self.subscribers.push(subscriber);
        self.recorders.push(recorder);
        Ok(())
    }

    /// Connects a subscriber with no interest, which the caller controls.
    pub async fn connect_subscriber(&self) -> Result<(Box<dyn Subscriber>, Arc<Recorder>)> {
        let recorder = Recorder::new(self.workload.track_count, self.workload.format);
        let port = self.mesh.get_subscriber_port();
        Ok((self.system.connect_subscriber(self.environment, port, recorder.clone()).await?, recorder))
    }

    pub async fn connect_publisher(&self) -> Result<Box<dyn Publisher>> {
        let port = self.mesh.get_publisher_port();
        self.system.connect_publisher(self.environment, port, self.workload.track_count).await
    }

    /// Starts the publisher, and returns after `warm_up`.
    pub async fn start_publishing(&self, warm_up: Duration) -> Result<Publication> {
        let mut publisher = self.connect_publisher().await?;
        // Declaring thousands of tracks can keep a relay busy for longer than the warm-up.
        self.mesh.relays[0].wait_until_idle(SETTLE_DELAY).await?;
        let schedule = Schedule {
            workload: self.workload,
            first_frame_time: read_clock(),
            warm_up,
            recorders: self.recorders.clone(),
            stop_time: Arc::default(),
        };
        let (start_time, stop_time) = (schedule.first_frame_time + warm_up, schedule.stop_time.clone());
        for recorder in &self.recorders {
            recorder.lock_history().timing_start = start_time;
        }
        // A thread of its own, because Zenoh's publisher blocks.
        let task = tokio::task::spawn_blocking(move || {
            let sequences = tokio::runtime::Handle::current().block_on(schedule.publish(&mut *publisher))?;
            Ok((publisher, sequences))
        });
        sleep_until(start_time).await;
        Ok(Publication { start_time, stop_time, task })
    }
}

impl Publication {
    /// Stops publishing, waits for `recorders` to receive the rest, and fails if a frame was corrupt.
    pub async fn finish(mut self, recorders: &[Arc<Recorder>]) -> Result<Sequences> {
        self.stop_time.get_or_init(read_clock);
        let (_publisher, sequences) = (&mut self.task).await??;
        let deadline = read_clock() + DRAIN_TIMEOUT;
        for recorder in recorders {
            let expected_count = sequences.end * recorder.lock_history().expected_tracks.len() as u64;
            while recorder.lock_history().frame_count < expected_count && read_clock() < deadline {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let corrupt_count = recorder.lock_history().corrupt_count;
            ensure!(corrupt_count == 0, "{corrupt_count} frames had a wrong payload or track");
        }
        Ok(sequences)
    }
}

impl Drop for Publication {
    fn drop(&mut self) {
        self.stop_time.get_or_init(read_clock);
    }
}

struct Schedule {
    workload: Workload,
    first_frame_time: Duration,
    warm_up: Duration,
    recorders: Vec<Arc<Recorder>>,
    stop_time: Arc<OnceLock<Duration>>,
}

impl Schedule {
    /// Publishes one frame of each track in turn. It stops at the first round that is due after
    /// `stop_time`; if it is then more than [`DRAIN_TIMEOUT`] behind, the unsent frames count as lost.
    async fn publish(&self, publisher: &mut dyn Publisher) -> Result<Sequences> {
        let track_count = self.workload.track_count as u64;
        let mut first_timed_sequence = 0;
        let mut batch = Vec::new();
        for sequence in 0.. {
            let round_time = self.wait_for_round(sequence).await;
            if round_time < self.first_frame_time + self.warm_up {
                first_timed_sequence = sequence + 1;
            }
            match self.stop_time.get() {
                Some(stop_time) if round_time >= *stop_time => {
                    publisher.publish_frames(batch).await?;
                    return Ok(first_timed_sequence..sequence);
                }
                Some(stop_time) if read_clock() > *stop_time + DRAIN_TIMEOUT => continue,
                _ => {}
            }
            for track in 0..self.workload.track_count {
                let mut scheduled_time = round_time;
                if self.workload.is_paced {
                    scheduled_time += Duration::from_secs(track as u64) / (FRAME_RATE * track_count) as u32;
                }
                let is_early = self.workload.is_paced && scheduled_time > read_clock();
                if is_early || batch.len() as u64 == MAX_BATCH_FRAMES {
                    publisher.publish_frames(std::mem::take(&mut batch)).await?;
                }
                if is_early {
                    sleep_until(scheduled_time).await;
                }
                let header = FrameHeader { track, sequence, scheduled_time, format: self.workload.format };
                batch.push((header, header.build_payload()));
            }
        }
        unreachable!("the sequence range is unbounded")
    }

    /// Returns when the frames with `sequence` begin to be due. Unpaced, that is when the window opens.
    async fn wait_for_round(&self, sequence: u64) -> Duration {
        if self.workload.is_paced {
            return self.first_frame_time + Duration::from_secs(sequence) / FRAME_RATE as u32;
        }
        let required_progress =
            (sequence * self.workload.track_count as u64).saturating_sub(UNPACED_WINDOW_FRAMES);
        while self.recorders.iter().any(|recorder| recorder.get_progress() < required_progress)
            && self.stop_time.get().is_none()
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        read_clock()
    }
}
