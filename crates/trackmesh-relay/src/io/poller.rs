//! Where an I/O thread sleeps, and how another thread wakes it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Token, Waker};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS: usize = 1024;

const RUNNING: u8 = 0;
const SLEEPING: u8 = 1;
const NOTIFIED: u8 = 2;

/// Tells one thread that it has work. It makes a system call only if that thread sleeps.
pub(super) struct Notifier {
    state: AtomicU8,
    waker: Waker,
}

impl Notifier {
    /// Ends the thread's current or next [`Poller::poll_events`], after which it sees all earlier writes.
    pub fn notify(&self) {
        if self.state.swap(NOTIFIED, SeqCst) == SLEEPING {
            self.waker.wake().expect("the waker's descriptor is open");
        }
    }
}

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    pub notifier: Arc<Notifier>,
    /// The total time in polls that were allowed to block.
    pub idle_duration: Duration,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let notifier = Arc::new(Notifier { state: AtomicU8::new(RUNNING), waker });
        Ok(Self { poll, events: Events::with_capacity(MAX_EVENTS), notifier, idle_duration: Duration::ZERO })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for a socket event or a notification, for at most `timeout`.
    pub fn poll_events(&mut self, mut timeout: Option<Duration>) -> &Events {
        let may_sleep =
            timeout != Some(Duration::ZERO) && self.notifier.state.swap(SLEEPING, SeqCst) != NOTIFIED;
        let sleep_start = may_sleep.then(Instant::now);
        if !may_sleep {
            timeout = Some(Duration::ZERO);
        }
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
            timeout = Some(Duration::ZERO);
        }
        self.notifier.state.swap(RUNNING, SeqCst);
        self.idle_duration += sleep_start.map_or(Duration::ZERO, |start| start.elapsed());
        &self.events
    }
}
