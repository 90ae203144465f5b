//! The subscribers of one thread: a task for each passes its events to the checker, and one more issues all edits.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use trackmesh::{EndReason, Error, Event, PathError, Prefix, Subscriber, SubscriberHandle};
use trackmesh_checker::{self as checker, PartialReport, SubscriberChecker};
use trackmesh_trace::{InvalidEdit, Micros, Prefixes, Trace, to_milliseconds};

use crate::clock::TraceClock;
use crate::progress::Progress;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds how long a backlog of events delays an edit.
const MAX_BATCH_EVENTS: usize = 512;
/// A relay that has not refused an invalid edit after this long counts as having accepted it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);

/// A subscriber's index in the trace, its client and its checker.
pub(super) type ConnectedSubscriber = (usize, Subscriber, SubscriberChecker);

pub(super) enum SubscriberCommand {
    SetInterest {
        /// The subscriber's index on its thread.
        member: usize,
        at: Micros,
        prefixes: Prefixes,
    },
    /// Asks whether each subscriber has received everything that it must receive.
    CheckDrained(oneshot::Sender<bool>),
}

/// What the subscribers of one thread share.
pub(super) struct SubscriberThread {
    pub trace: Arc<Trace>,
    pub clock: TraceClock,
    pub progress: Arc<Progress>,
    /// The frames that `progress` lacks.
    pub frame_count: AtomicU64,
}

/// One subscriber. Only tasks of its thread take the lock.
struct Member {
    /// The index in the trace.
    index: usize,
    handle: SubscriberHandle,
    /// `None` once it has finished.
    checker: Mutex<Option<SubscriberChecker>>,
}

impl Member {
    fn lock_checker(&self) -> MutexGuard<'_, Option<SubscriberChecker>> {
        self.checker.lock().expect("the checker does not panic")
    }

    fn update_checker<T>(&self, update: impl FnOnce(&mut SubscriberChecker) -> T) -> T {
        update(self.lock_checker().as_mut().expect("the subscriber has not finished"))
    }
}

impl SubscriberThread {
    /// Runs `subscribers` until `commands` closes.
    pub async fn run(
        self: Arc<Self>,
        subscribers: Vec<ConnectedSubscriber>,
        mut commands: UnboundedReceiver<SubscriberCommand>,
    ) -> Result<PartialReport> {
        let (mut report, mut members, mut tasks) = (PartialReport::default(), Vec::new(), JoinSet::new());
        for (index, subscriber, checker) in subscribers {
            let member =
                Arc::new(Member { index, handle: subscriber.handle(), checker: Mutex::new(Some(checker)) });
            tasks.spawn(self.clone().check_events(member.clone(), subscriber));
            members.push(member);
        }
        let (mut progress_timer, mut drained_count) = (tokio::time::interval(PROGRESS_INTERVAL), 0);
        loop {
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(SubscriberCommand::SetInterest { member, at, prefixes }) => {
                        members[member].handle.set_interest(parse_prefixes(&prefixes)?);
                        report.record_schedule_lag(self.clock.now().saturating_sub(at));
                        members[member].update_checker(|checker| checker.record_edit(at, &prefixes));
                    }
                    Some(SubscriberCommand::CheckDrained(reply)) => {
                        let is_drained = |member: &&Arc<Member>| member.update_checker(|checker| checker.is_drained());
                        drained_count += members[drained_count..].iter().take_while(is_drained).count();
                        _ = reply.send(drained_count == members.len());
                    }
                    None => break,
                },
                Some(result) = tasks.join_next() => result??,
                _ = progress_timer.tick() => self.update_progress(&members),
            }
        }
        for checker in members.iter().filter_map(|member| member.lock_checker().take()) {
            report.merge(checker.finish(self.clock.now()));
        }
        Ok(report)
    }

    /// Runs until the subscriber is refused or fails.
    async fn check_events(
        self: Arc<Self>,
        member: Arc<Member>,
        mut subscriber: Subscriber,
    ) -> Result<(), Error> {
        loop {
            let first_event = subscriber.receive_event().await;
            let mut checker = member.lock_checker();
            let Some(checker) = checker.as_mut() else { return Ok(()) };
            // The events that arrived together share one reading of the clock.
            let (now, mut frame_count) = (self.clock.now(), 0);
            let later_events = std::iter::from_fn(|| subscriber.try_receive_event().transpose());
            let result =
                [first_event].into_iter().chain(later_events.take(MAX_BATCH_EVENTS)).try_for_each(|event| {
                    frame_count += u64::from(matches!(event, Ok(Event::Frame(_))));
                    event.map(|event| self.record_event(&member, checker, now, &event))
                });
            self.frame_count.fetch_add(frame_count, Ordering::Relaxed);
            if let Err(Error::Refused(reason)) = result {
                checker.record_event(now, checker::Event::Refused { reason: &reason.code.to_string() });
                return Ok(());
            }
            result?;
        }
    }

    fn update_progress(&self, members: &[Arc<Member>]) {
        self.progress
            .frames_delivered
            .fetch_add(self.frame_count.swap(0, Ordering::Relaxed), Ordering::Relaxed);
        for member in members.iter().filter(|_| self.progress.page_url.is_some()) {
            let (open_waits, report) = member.update_checker(|checker| {
                (checker.measure_open_waits(self.clock.now()), checker.take_report())
            });
            let mut state = self.progress.lock_state();
            state.report.merge(report);
            state.open_waits.insert(member.index, open_waits);
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn record_event(&self, member: &Member, checker: &mut SubscriberChecker, now: Micros, event: &Event) {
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
                subscriber = self.trace.subscribers[member.index].id,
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
