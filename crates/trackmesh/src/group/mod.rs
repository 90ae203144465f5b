//! Thousands of subscribers on one thread, with one poller and no task (`journal/subscriber-groups.md`).

mod deadlines;
mod joins;
mod reactor;

use std::io;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use mio::{Events, Poll};
use slab::Slab;
use tokio::runtime::Handle;
use trackmesh_client_core::{PrefetchList, SubscriberCore, Timestamp, prefetch};
use trackmesh_transport::read_clock;

use self::deadlines::Deadlines;
use self::joins::Joins;
use self::reactor::{GroupSignals, MemberReactor, MemberWaker, WAKER_TOKEN, split_token};
use crate::driver::Reconnector;
use crate::event_queue::EventQueue;
use crate::{ClientOptions, Error, Event, Notification, SubscriberHandle};

/// Bounds the reads, and the timers, that precede the next edit or its answer: about 1 ms of each.
const MAX_ROUND_LENGTH: usize = 48;
/// A join takes this many steps. A member that has more work continues after the others.
const MAX_CONSECUTIVE_STEPS: usize = 4;
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

/// The application's state for one subscriber of a [`SubscriberGroup`]. Its methods run within
/// [`SubscriberGroup::run_round`], and may use any [`SubscriberHandle`].
pub trait GroupMember {
    /// What all members of the group share.
    type Shared;

    /// A relay has accepted the first session.
    fn handle_connected(&mut self, _shared: &mut Self::Shared) {}

    /// Handles the notifications that have arrived together, in order. The group discards those that it leaves.
    fn handle_notifications(
        &mut self,
        shared: &mut Self::Shared,
        notifications: &mut Vec<Notification<Event>>,
    );

    /// The subscriber has ended, and has left the group. After [`SubscriberGroup::close_member`], `error` is [`Error::Closed`].
    fn handle_end(self, shared: &mut Self::Shared, error: Error);

    /// Adds the allocations that the next [`Self::handle_notifications`] will access, so that the group prefetches them.
    fn list_hot_memory(&self, _list: &mut PrefetchList) {}
}

/// Identifies a member of one group. A later member may get the id of one that has ended.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct MemberId(usize);

/// Ends the current or next wait of [`SubscriberGroup::run_round`], from any thread.
#[derive(Clone)]
pub struct GroupWaker(Arc<GroupSignals>);

impl GroupWaker {
    /// It makes a system call only if the group waits.
    pub fn wake_group(&self) {
        self.0.wake_group(None);
    }
}

/// Runs many subscribers on the calling thread, for less CPU time than a [`Subscriber`](crate::Subscriber) each.
///
/// Each has its own sessions, interest and fallbacks. Nothing is queued for the application: a member that blocks delays
/// the reads and heartbeats of all. Dropping the group drops its connections without `CLOSE`.
///
/// ```no_run
/// use trackmesh::{ClientOptions, Error, Event, GroupMember, Notification, SubscriberGroup};
///
/// struct Viewer;
///
/// impl GroupMember for Viewer {
///     type Shared = usize;
///
///     fn handle_notifications(&mut self, event_count: &mut usize, notifications: &mut Vec<Notification<Event>>) {
///         *event_count += notifications.len();
///     }
///
///     fn handle_end(self, _: &mut usize, error: Error) {
///         eprintln!("{error}");
///     }
/// }
///
/// # fn run() -> Result<(), Box<dyn std::error::Error>> {
/// let runtime = tokio::runtime::Runtime::new()?;
/// let (mut group, mut event_count) = (SubscriberGroup::new(runtime.handle().clone())?, 0);
/// for _ in 0..5_000 {
///     let id = group.add_member(["127.0.0.1:4443"], &ClientOptions::default(), Viewer)?;
///     group.get_handle(id).unwrap().add_prefix("/league/match-17".parse()?);
/// }
/// while group.count_members() > 0 {
///     group.run_round(&mut event_count, None)?;
/// }
/// # Ok(())
/// # }
/// ```
pub struct SubscriberGroup<M> {
    members: Slab<Box<Member<M>>>,
    deadlines: Deadlines,
    joins: Joins,
    poll: Poll,
    events: Events,
    signals: Arc<GroupSignals>,
    /// The members that run in this round.
    due_indexes: Vec<usize>,
    /// Those of the running member.
    notifications: Vec<Notification<Event>>,
    runtime: Handle,
}

struct Member<M> {
    driver: Reconnector<EventQueue<SubscriberCore>, MemberReactor>,
    waker: Waker,
    has_connected: bool,
    application: M,
}

impl<M: GroupMember> SubscriberGroup<M> {
    /// `runtime` polls the sockets and timers of dialling and closing, so another thread must run it.
    pub fn new(runtime: Handle) -> io::Result<Self> {
        let poll = Poll::new()?;
        let (registry, waker) =
            (poll.registry().try_clone()?, mio::Waker::new(poll.registry(), WAKER_TOKEN)?);
        let signals = Arc::new(GroupSignals { registry, waker, woken: Default::default() });
        let (members, deadlines, joins, due_indexes, notifications) = Default::default();
        let events = Events::with_capacity(MAX_ROUND_LENGTH);
        Ok(Self { members, deadlines, joins, poll, events, signals, due_indexes, notifications, runtime })
    }

    /// Adds a subscriber with an empty interest set, which dials `relays` (`HOST:PORT`) in order from the next round.
    /// If none answers, it ends with [`Error::Unreachable`].
    pub fn add_member(
        &mut self,
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: &ClientOptions,
        application: M,
    ) -> Result<MemberId, Error> {
        let (_guard, index) = (self.runtime.enter(), self.members.vacant_key());
        let waker = Arc::new(MemberWaker { signals: self.signals.clone(), index });
        let reactor = MemberReactor { waker: waker.clone(), deadline: Timestamp::MAX };
        let create_role = |now, config| EventQueue::new(SubscriberCore::new(now, config)).bypass_batches();
        let driver = Reconnector::new(relays, options, create_role, reactor)?;
        self.members.insert(Box::new(Member {
            driver,
            waker: waker.into(),
            has_connected: false,
            application,
        }));
        self.deadlines.set_deadline(index, Timestamp::ZERO);
        Ok(MemberId(index))
    }

    /// Returns the number of members that have not ended.
    pub fn count_members(&self) -> usize {
        self.members.len()
    }

    /// Returns the application's state of a member that has not ended.
    pub fn get_member(&mut self, id: MemberId) -> Option<&mut M> {
        Some(&mut self.members.get_mut(id.0)?.application)
    }

    /// Returns the handle with which any thread edits the interest of a member that has not ended.
    pub fn get_handle(&self, id: MemberId) -> Option<SubscriberHandle> {
        let driver = &self.members.get(id.0)?.driver;
        driver.sessions.hot_memory.prefetch_ranges();
        Some(SubscriberHandle { shared: driver.shared.clone() })
    }

    /// Closes a member's sessions. It ends in a later round, once each close has been sent.
    pub fn close_member(&mut self, id: MemberId) {
        self.members.get(id.0).inspect(|member| member.driver.shared.request_close());
    }

    /// Returns a handle with which another thread ends the wait of [`Self::run_round`].
    pub fn get_waker(&self) -> GroupWaker {
        GroupWaker(self.signals.clone())
    }

    /// Waits for at most `timeout` until some members have work, and runs them. Returns whether others may still have work.
    /// Call it in a loop: members send their heartbeats only within it.
    pub fn run_round(&mut self, shared: &mut M::Shared, timeout: Option<Duration>) -> io::Result<bool> {
        self.poll_sockets(timeout.unwrap_or(MAX_TIMEOUT).min(MAX_TIMEOUT))?;
        let runtime = self.runtime.clone();
        let _guard = runtime.enter();
        let mut indexes = std::mem::take(&mut self.due_indexes);
        let has_more_events = self.events.iter().count() == MAX_ROUND_LENGTH;
        self.joins.add_members(read_clock(), &indexes);
        // The poller reports sockets in the order of their input, so an answer would wait behind all running tracks.
        for index in self.joins.iter_members().filter(|_| has_more_events) {
            if let Some(member) = self.members.get(index) {
                member.driver.sessions.iter_sockets().for_each(|socket| socket.assume_readable());
                indexes.push(index);
            }
        }
        let events = self.events.iter().filter(|event| event.token() != WAKER_TOKEN);
        let targets = events.map(|event| (split_token(event.token()), event));
        // Setting the readiness would otherwise miss once for each member, in sequence.
        for ((index, _), _) in targets.clone() {
            self.members.get(index).inspect(|member| prefetch::<Member<M>>(member));
        }
        for ((index, target), event) in targets {
            if let Some(socket) =
                self.members.get(index).and_then(|member| member.driver.sessions.find_socket(target))
            {
                socket.handle_event(event);
                indexes.push(index);
            }
        }
        self.run_members(shared, &indexes);

        indexes.clear();
        let now = read_clock();
        indexes.extend(std::iter::from_fn(|| self.deadlines.pop_expired(now)).take(MAX_ROUND_LENGTH));
        self.run_members(shared, &indexes);
        let has_more_timers = indexes.len() == MAX_ROUND_LENGTH;
        indexes.clear();
        self.due_indexes = indexes;
        Ok(has_more_events || has_more_timers)
    }

    /// Fills `events`, and adds the woken members to `due_indexes`.
    fn poll_sockets(&mut self, timeout: Duration) -> io::Result<()> {
        let delay =
            self.deadlines.find_next_deadline().map(|(deadline, _)| deadline.duration_since(read_clock()));
        let mut woken = self.signals.lock_woken();
        let timeout = if woken.is_notified { Duration::ZERO } else { delay.unwrap_or(timeout).min(timeout) };
        woken.is_polling = !timeout.is_zero();
        drop(woken);
        let result = self.poll.poll(&mut self.events, Some(timeout));
        let mut woken = self.signals.lock_woken();
        (woken.is_polling, woken.is_notified) = (false, false);
        self.due_indexes.append(&mut woken.indexes);
        result.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }

    /// Each member's state loads while its predecessor runs.
    fn run_members(&mut self, shared: &mut M::Shared, indexes: &[usize]) {
        let prefetch_member = |group: &Self, position: usize| {
            let member = indexes.get(position).and_then(|index| group.members.get(*index));
            member.inspect(|member| member.driver.sessions.hot_memory.prefetch_ranges());
        };
        prefetch_member(self, 0);
        for (position, index) in indexes.iter().enumerate() {
            prefetch_member(self, position + 1);
            self.run_member(shared, *index);
        }
    }

    fn run_member(&mut self, shared: &mut M::Shared, index: usize) {
        let Some(member) = self.members.get_mut(index) else { return };
        let Member { driver, waker, has_connected, application } = &mut **member;
        for _ in 0..MAX_CONSECUTIVE_STEPS {
            driver.sessions.reactor.deadline = Timestamp::MAX;
            let has_ended = driver.poll_driver(&mut Context::from_waker(waker)).is_ready();
            let mut state = driver.shared.lock();
            state.role.move_notifications(&mut self.notifications);
            let (is_connected, error) =
                (state.has_connected, state.terminal_error.clone().filter(|_| has_ended));
            drop(state);
            if !std::mem::replace(has_connected, is_connected) && is_connected {
                application.handle_connected(shared);
            }
            if !self.notifications.is_empty() {
                if self
                    .notifications
                    .iter()
                    .any(|item| matches!(item, Notification::Event(Event::Synced { .. })))
                {
                    self.joins.remove_member(index);
                }
                application.handle_notifications(shared, &mut self.notifications);
                self.notifications.clear();
                application.list_hot_memory(&mut driver.sessions.hot_memory);
            }
            if let Some(error) = error {
                self.deadlines.set_deadline(index, Timestamp::MAX);
                return self.members.remove(index).application.handle_end(shared, error);
            }
            if driver.sessions.reactor.deadline > Timestamp::ZERO {
                return self.deadlines.set_deadline(index, driver.sessions.reactor.deadline);
            }
        }
        self.deadlines.set_deadline(index, read_clock());
    }
}
