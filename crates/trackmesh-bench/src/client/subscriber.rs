//! The subscribers of one thread: a group whose members pass their events to the checker.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use trackmesh::{
    ClientOptions, EndReason, Error, Event, GroupMember, GroupWaker, MemberId, Notification, PathError,
    PrefetchList, Prefix, Subscriber, SubscriberGroup,
};
use trackmesh_checker::{self as checker, Checker, DeliveryRecorder, PartialReport, SubscriberChecker};
use trackmesh_trace::{InvalidEdit, Micros, Prefixes, Trace, to_milliseconds};

use crate::clock::TraceClock;
use crate::pool::limit_wake_rate;
use crate::progress::Progress;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// A relay that has not refused an invalid edit after this long counts as having accepted it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CONNECTS: usize = 8;

/// A subscriber's index in the trace, the addresses of its relays, and its options.
pub(super) type SubscriberSettings = (usize, Vec<String>, ClientOptions);

pub(super) enum SubscriberCommand {
    /// Precedes the other commands.
    Start(TraceClock),
    SetInterest {
        /// The subscriber's index on its thread.
        member: usize,
        at: Micros,
        prefixes: Prefixes,
    },
    /// Asks whether each subscriber has received everything that it must receive.
    CheckDrained(oneshot::Sender<bool>),
}

/// The commands to one thread. Dropping it makes the thread report, and close its subscribers.
pub(super) struct CommandSender {
    sender: Option<Sender<SubscriberCommand>>,
    waker: GroupWaker,
}

impl CommandSender {
    /// The command is lost if the thread has failed, which its report says.
    pub fn send_command(&self, command: SubscriberCommand) {
        _ = self.sender.as_ref().map(|sender| sender.send(command));
        self.waker.wake_group();
    }
}

impl Drop for CommandSender {
    fn drop(&mut self) {
        self.sender = None;
        self.waker.wake_group();
    }
}

/// A thread whose subscribers have connected.
pub(super) struct SubscriberThread {
    pub commands: CommandSender,
    pub report: oneshot::Receiver<Result<PartialReport>>,
}

/// What the subscribers of one thread share.
struct ThreadState {
    trace: Arc<Trace>,
    /// Set at the start.
    clock: Option<TraceClock>,
    progress: Arc<Progress>,
    /// The frames that `progress` lacks.
    frame_count: u64,
    connected_count: usize,
    /// The checkers of the subscribers that a relay has refused, by their index in the trace.
    refused_checkers: Vec<(usize, SubscriberChecker)>,
    failure: Option<anyhow::Error>,
}

/// One subscriber.
struct Member {
    /// The index in the trace.
    index: usize,
    has_connected: bool,
    /// `None` once it has finished.
    checker: Option<SubscriberChecker>,
}

struct GroupDriver {
    group: SubscriberGroup<Member>,
    /// The index in the trace and the id of each subscriber.
    members: Vec<(usize, MemberId)>,
    state: ThreadState,
}

impl SubscriberThread {
    /// Starts a thread, and waits until all `subscribers` have connected on it.
    pub async fn start(
        subscribers: Vec<SubscriberSettings>,
        (trace, checker, progress): (Arc<Trace>, Checker, Arc<Progress>),
        runtime: Handle,
    ) -> Result<Self> {
        let group = SubscriberGroup::new(runtime)?;
        let ((sender, commands), waker) = (channel(), group.get_waker());
        let ((connected_sender, connected), (report_sender, report)) =
            (oneshot::channel(), oneshot::channel());
        let (clock, frame_count, connected_count, refused_checkers, failure) = Default::default();
        let state =
            ThreadState { trace, clock, progress, frame_count, connected_count, refused_checkers, failure };
        let mut driver = GroupDriver { group, members: Vec::new(), state };
        let span = tracing::Span::current();
        std::thread::Builder::new().name("subscriber".into()).spawn(move || {
            let _span = span.entered();
            let result = driver.connect_subscribers(subscribers, &checker);
            if result.is_ok() & connected_sender.send(result).is_ok() {
                _ = report_sender.send(driver.run_commands(&commands));
                driver.close_subscribers();
            }
        })?;
        connected.await??;
        Ok(Self { commands: CommandSender { sender: Some(sender), waker }, report })
    }
}

impl GroupDriver {
    fn connect_subscribers(&mut self, subscribers: Vec<SubscriberSettings>, checker: &Checker) -> Result<()> {
        let deliveries = DeliveryRecorder::default();
        for (index, addresses, options) in subscribers {
            let checker = SubscriberChecker::new(checker, index).with_delivery_recorder(deliveries.clone());
            let member = Member { index, has_connected: false, checker: Some(checker) };
            self.members.push((index, self.group.add_member(addresses, &options, member)?));
            while self.members.len() >= self.state.connected_count + MAX_CONCURRENT_CONNECTS {
                self.run_round(None)?;
            }
        }
        while self.members.len() > self.state.connected_count {
            self.run_round(None)?;
        }
        Ok(())
    }

    fn run_round(&mut self, timeout: Option<Duration>) -> Result<bool> {
        let has_more_work =
            self.group.run_round(&mut self.state, timeout).context("cannot poll the sockets")?;
        self.state.failure.take().map_or(Ok(has_more_work), Err)
    }

    /// Runs the subscribers until `commands` closes.
    fn run_commands(&mut self, commands: &Receiver<SubscriberCommand>) -> Result<PartialReport> {
        let (mut report, mut drained_count, mut progress_at) = (PartialReport::default(), 0, Instant::now());
        loop {
            match commands.try_recv() {
                Ok(SubscriberCommand::Start(clock)) => self.state.clock = Some(clock),
                Ok(SubscriberCommand::SetInterest { member, at, prefixes }) => {
                    if let Some(handle) = self.group.get_handle(self.members[member].1) {
                        handle.set_interest(parse_prefixes(&prefixes)?);
                    }
                    report.record_schedule_lag(self.state.read_clock().saturating_sub(at));
                    self.get_checker(member).record_edit(at, &prefixes);
                }
                Ok(SubscriberCommand::CheckDrained(reply)) => {
                    let members = drained_count..self.members.len();
                    drained_count +=
                        members.take_while(|member| self.get_checker(*member).is_drained()).count();
                    _ = reply.send(drained_count == self.members.len());
                }
                Err(TryRecvError::Empty) => {
                    if !self.run_round(Some(PROGRESS_INTERVAL))? {
                        limit_wake_rate();
                    }
                    if Instant::now() >= progress_at {
                        progress_at = Instant::now() + PROGRESS_INTERVAL;
                        self.update_progress();
                    }
                }
                Err(TryRecvError::Disconnected) => break,
            }
        }
        let (now, refused_checkers) =
            (self.state.read_clock(), std::mem::take(&mut self.state.refused_checkers));
        let checkers = self.members.iter().filter_map(|(_, id)| self.group.get_member(*id)?.checker.take());
        for checker in checkers.chain(refused_checkers.into_iter().map(|(_, checker)| checker)) {
            report.merge(checker.finish(now));
        }
        Ok(report)
    }

    fn close_subscribers(&mut self) {
        self.members.iter().for_each(|(_, id)| self.group.close_member(*id));
        while self.group.count_members() > 0 && self.group.run_round(&mut self.state, None).is_ok() {}
    }

    fn get_checker(&mut self, member: usize) -> &mut SubscriberChecker {
        let (index, id) = self.members[member];
        let checker = match self.group.get_member(id) {
            Some(member) => member.checker.as_mut(),
            None => self
                .state
                .refused_checkers
                .iter_mut()
                .find(|entry| entry.0 == index)
                .map(|entry| &mut entry.1),
        };
        checker.expect("a subscriber keeps its checker until the thread reports")
    }

    fn update_progress(&mut self) {
        let (progress, now) = (self.state.progress.clone(), self.state.read_clock());
        progress.frames_delivered.fetch_add(std::mem::take(&mut self.state.frame_count), Ordering::Relaxed);
        if progress.page_url.is_none() || self.state.clock.is_none() {
            return;
        }
        for member in 0..self.members.len() {
            let checker = self.get_checker(member);
            let (open_waits, report) = (checker.measure_open_waits(now), checker.take_report());
            let mut state = progress.lock_state();
            state.report.merge(report);
            state.open_waits.insert(self.members[member].0, open_waits);
        }
    }
}

impl GroupMember for Member {
    type Shared = ThreadState;

    fn handle_connected(&mut self, state: &mut ThreadState) {
        self.has_connected = true;
        state.connected_count += 1;
    }

    fn handle_notifications(
        &mut self,
        state: &mut ThreadState,
        notifications: &mut Vec<Notification<Event>>,
    ) {
        let Some(checker) = &mut self.checker else { return };
        // The events that arrived together share one reading of the clock.
        let now = state.read_clock();
        for notification in &*notifications {
            if let Notification::Event(event) = notification {
                state.frame_count += u64::from(matches!(event, Event::Frame(_)));
                state.record_event(self.index, checker, now, event);
            }
        }
    }

    fn handle_end(self, state: &mut ThreadState, error: Error) {
        let name = &state.trace.subscribers[self.index].id;
        match (self.checker, error) {
            (None, _) => {}
            (_, error) if !self.has_connected => {
                state.failure = Some(anyhow!(error).context(format!("subscriber {name:?} cannot connect")));
            }
            (Some(mut checker), Error::Refused(reason)) => {
                let event = checker::Event::Refused { reason: &reason.code.to_string() };
                checker.record_event(state.read_clock(), event);
                state.refused_checkers.push((self.index, checker));
            }
            (_, error) => state.failure = Some(error.into()),
        }
    }

    fn list_hot_memory(&self, list: &mut PrefetchList) {
        self.checker
            .iter()
            .flat_map(SubscriberChecker::iter_track_states)
            .for_each(|state| list.add_value(state));
    }
}

impl ThreadState {
    /// Returns the trace time, which is 0 until the start.
    fn read_clock(&self) -> Micros {
        self.clock.map_or(0, TraceClock::now)
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn record_event(&self, index: usize, checker: &mut SubscriberChecker, now: Micros, event: &Event) {
        let applied_prefixes: Vec<&str>;
        let event = match event {
            Event::Frame(frame) => checker::Event::Frame {
                track: frame.track.as_str(),
                epoch: frame.epoch.0,
                group: frame.group,
                index: frame.index,
                payload: &frame.payload,
            },
            Event::EditApplied { prefixes, .. } => {
                applied_prefixes = prefixes.iter().map(Prefix::as_str).collect();
                checker::Event::EditApplied { prefixes: &applied_prefixes }
            }
            Event::Synced { .. } => return,
            Event::TrackStarted { track, epoch, group, frame, .. } => checker::Event::TrackStarted {
                track: track.as_str(),
                epoch: epoch.0,
                group: *group,
                frame: *frame,
            },
            Event::TrackSkipped { track, epoch, is_final, .. } => {
                checker::Event::TrackSkipped { track: track.as_str(), epoch: epoch.0, is_final: *is_final }
            }
            Event::PrefixGap { prefix, .. } => checker::Event::PrefixGap { prefix: prefix.as_str() },
            Event::Gap(gap) => {
                self.progress.lock_state().gap_count += 1;
                checker::Event::Gap {
                    track: gap.track.as_str(),
                    epoch: gap.epoch.0,
                    first_group: gap.first_group,
                    last_group: gap.last_group,
                    reason: gap.reason.into(),
                }
            }
            Event::TrackInterrupted { track, epoch, .. } => {
                checker::Event::TrackInterrupted { track: track.as_str(), epoch: epoch.0 }
            }
            Event::TrackEnded { track, epoch, reason, .. } => {
                let reason = match reason {
                    EndReason::Finished => checker::EndReason::Finished,
                    EndReason::Uncovered => checker::EndReason::Uncovered,
                    EndReason::Superseded => checker::EndReason::Superseded,
                    EndReason::Lost | EndReason::Denied => checker::EndReason::Lost,
                    _ => unreachable!("`reason` is {reason:?}, which has no match arm"),
                };
                checker::Event::TrackEnded { track: track.as_str(), epoch: epoch.0, reason }
            }
            // The checker counts an interruption up to the next frame.
            Event::TrackResumed { .. } => return,
            Event::Fetched { .. } | Event::Switched { .. } | Event::SwitchFailed { .. } => {
                unreachable!("the replayer requests no group and no switch")
            }
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        if !matches!(event, checker::Event::Frame { .. }) {
            tracing::debug!(
                subscriber = self.trace.subscribers[index].id,
                at_ms = to_milliseconds(now),
                "{event:?}"
            );
        }
        checker.record_event(now, event);
    }
}

/// Sends `edit` unchecked (P5). Returns the reason with which the relay refused it, if it did.
pub(super) async fn send_invalid_edit(
    mut subscriber: Subscriber,
    edit: &InvalidEdit,
) -> Result<Option<String>> {
    subscriber.request_raw_edit(parse_prefixes(&edit.remove)?, parse_prefixes(&edit.add)?);
    Ok(match tokio::time::timeout(REFUSAL_TIMEOUT, subscriber.receive_event()).await {
        Ok(Err(Error::Refused(reason))) => Some(reason.code.to_string()),
        _ => None,
    })
}

fn parse_prefixes<T: FromIterator<Prefix>>(prefixes: &[Arc<str>]) -> Result<T, PathError> {
    prefixes.iter().map(|prefix| prefix.parse()).collect()
}
