//! What wakes a driver: the readiness of its sockets, and its deadline.

use std::io;
use std::pin::{Pin, pin};
use std::task::Context;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::coop::unconstrained;
use tokio::time::{Sleep, sleep};
use trackmesh_client_core::Timestamp;
use trackmesh_transport::{NonBlockingSocket, to_instant};

/// Keeps `Timestamp::MAX`, the deadline of an idle state machine, within the range of `Instant`.
const MAX_SLEEP_DURATION: Duration = Duration::from_secs(3600);

/// The source of one driver's wake-ups.
pub(crate) trait Reactor {
    type Socket: ReactorSocket;
    /// Whether it has prefetched the state of the driver that it runs.
    const PREFETCHES_MEMORY: bool = false;

    /// Takes over the connection to the relay with index `target`.
    fn register_socket(&mut self, socket: TcpStream, target: usize) -> io::Result<Self::Socket>;

    /// Runs the driver of `context`, which is the same in every call, no later than `deadline`.
    fn schedule_wake(&mut self, context: &mut Context<'_>, now: Timestamp, deadline: Timestamp);
}

/// If a method returns false, that readiness wakes the driver.
pub(crate) trait ReactorSocket: NonBlockingSocket + Send + 'static {
    fn is_readable(&self, context: &mut Context<'_>) -> bool;
    fn is_writable(&self, context: &mut Context<'_>) -> bool;
}

impl ReactorSocket for TcpStream {
    fn is_readable(&self, context: &mut Context<'_>) -> bool {
        self.poll_read_ready(context).is_ready()
    }

    fn is_writable(&self, context: &mut Context<'_>) -> bool {
        self.poll_write_ready(context).is_ready()
    }
}

/// That of a driver with its own task. Most steps leave the deadline as it is, and then do not touch the runtime's timer.
pub(super) struct TokioReactor {
    sleep: Pin<Box<Sleep>>,
    /// When `sleep` wakes the task.
    deadline: Timestamp,
}

impl TokioReactor {
    pub fn new() -> Self {
        Self { sleep: Box::pin(sleep(Duration::ZERO)), deadline: Timestamp::ZERO }
    }
}

impl Reactor for TokioReactor {
    type Socket = TcpStream;

    fn register_socket(&mut self, socket: TcpStream, _target: usize) -> io::Result<TcpStream> {
        Ok(socket)
    }

    fn schedule_wake(&mut self, context: &mut Context<'_>, now: Timestamp, deadline: Timestamp) {
        if deadline <= now {
            // The runtime's timer would wait for its next tick, up to 1 ms.
            return context.waker().wake_by_ref();
        }
        let deadline = deadline.min(now + MAX_SLEEP_DURATION);
        if deadline != self.deadline {
            self.deadline = deadline;
            self.sleep.as_mut().reset(to_instant(deadline).into());
            // A poll without cooperative budget would not register the waker.
            if pin!(unconstrained(self.sleep.as_mut())).poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
    }
}
