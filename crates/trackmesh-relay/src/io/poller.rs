//! Where an I/O thread sleeps, and how another thread wakes it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use mio::{Events, Poll, Registry, Token, Waker};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS: usize = 1024;
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

const RUNNING: u8 = 0;
const SLEEPING: u8 = 1;
const NOTIFIED: u8 = 2;

/// Tells one thread that it has work. It makes a system call only if that thread sleeps.
pub(super) struct Notifier {
    state: AtomicU8,
    waker: Waker,
}

impl Notifier {
    pub fn is_sleeping(&self) -> bool {
        self.state.load(SeqCst) == SLEEPING
    }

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
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let notifier = Arc::new(Notifier { state: AtomicU8::new(RUNNING), waker });
        Ok(Self { poll, events: Events::with_capacity(MAX_EVENTS), notifier })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for a socket event or a notification, for at most `timeout`.
    pub fn poll_events(&mut self, timeout: Duration) -> &Events {
        let may_sleep = !timeout.is_zero() && self.notifier.state.swap(SLEEPING, SeqCst) != NOTIFIED;
        let mut timeout = Some(if may_sleep { timeout.min(MAX_TIMEOUT) } else { Duration::ZERO });
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
            timeout = Some(Duration::ZERO);
        }
        self.notifier.state.swap(RUNNING, SeqCst);
        &self.events
    }
}
