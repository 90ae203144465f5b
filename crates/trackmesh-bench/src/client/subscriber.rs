//! One subscriber of the trace: issues its edits and passes every event to the checker.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use trackmesh::{EndReason, Error, Event, PathError, Prefix, Subscriber};
use trackmesh_checker::{self as checker, PartialReport, SubscriberChecker};
use trackmesh_trace::{InvalidEdit, MILLISECOND, Micros, Prefixes, to_milliseconds};

use crate::clock::TraceClock;
use crate::progress::Progress;

const PROGRESS_INTERVAL: Micros = 500 * MILLISECOND;
/// Bounds how long a backlog of events delays an edit.
const MAX_BATCH_EVENTS: usize = 512;
/// A relay that has not refused an invalid edit after this long counts as having accepted it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) enum SubscriberCommand {
    SetInterest {
        at: Micros,
        prefixes: Prefixes,
    },
    /// Asks whether the subscriber has received everything that it must receive.
    CheckDrained(oneshot::Sender<bool>),
}

pub(super) struct SubscriberTask {
    /// The index in the trace.
    index: usize,
    subscriber: Subscriber,
    checker: SubscriberChecker,
    clock: TraceClock,
    progress: Arc<Progress>,
    next_progress_time: Micros,
    unreported_frame_count: u64,
    is_refused: bool,
}

impl SubscriberTask {
    pub fn new(
        index: usize,
        subscriber: Subscriber,
        checker: SubscriberChecker,
        clock: TraceClock,
        progress: Arc<Progress>,
    ) -> Self {
        Self {
            index,
            subscriber,
            checker,
            clock,
            progress,
            next_progress_time: 0,
            unreported_frame_count: 0,
            is_refused: false,
        }
    }

    /// Runs until `commands` closes.
    pub async fn run(mut self, mut commands: UnboundedReceiver<SubscriberCommand>) -> Result<PartialReport> {
        let mut report = PartialReport::default();
        loop {
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(SubscriberCommand::SetInterest { at, prefixes }) => {
                        self.subscriber.set_interest(parse_prefixes(&prefixes)?);
                        report.record_schedule_lag(self.clock.now().saturating_sub(at));
                        self.checker.record_edit(at, &prefixes);
                    }
                    Some(SubscriberCommand::CheckDrained(reply)) => _ = reply.send(self.checker.is_drained()),
                    None => break,
                },
                event = self.subscriber.receive_event(), if !self.is_refused => match self.record_events(event) {
                    Err(Error::Refused(reason)) => {
                        self.is_refused = true;
                        let event = checker::Event::Refused { reason: &reason.code.to_string() };
                        self.checker.record_event(self.clock.now(), event);
                    }
                    result => result?,
                },
                // A subscriber that is cut off has no events.
                () = self.clock.sleep_until(self.next_progress_time), if self.progress.page_url.is_some() => {
                    self.update_progress(self.clock.now());
                }
            }
        }
        report.merge(self.checker.finish(self.clock.now()));
        Ok(report)
    }

    /// Records `first_event` and the events that arrived with it, at one reading of the clock.
    fn record_events(&mut self, first_event: Result<Event, Error>) -> Result<(), Error> {
        let now = self.clock.now();
        self.record_event(now, &first_event?);
        for _ in 0..MAX_BATCH_EVENTS {
            let Some(event) = self.subscriber.try_receive_event()? else { break };
            self.record_event(now, &event);
        }
        if now >= self.next_progress_time {
            self.update_progress(now);
        }
        Ok(())
    }

    fn update_progress(&mut self, now: Micros) {
        self.next_progress_time = now + PROGRESS_INTERVAL;
        let frame_count = std::mem::take(&mut self.unreported_frame_count);
        self.progress.frames_delivered.fetch_add(frame_count, Ordering::Relaxed);
        if self.progress.page_url.is_some() {
            let open_waits = self.checker.measure_open_waits(now);
            let mut state = self.progress.lock_state();
            state.report.merge(self.checker.take_report());
            state.open_waits.insert(self.index, open_waits);
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn record_event(&mut self, now: Micros, event: &Event) {
        let applied_prefixes: Vec<&str>;
        let event = match event {
            Event::Frame(frame) => {
                self.unreported_frame_count += 1;
                checker::Event::Frame {
                    track: frame.track.as_str(),
                    epoch: frame.epoch.0,
                    group: frame.group,
                    index: frame.index,
                    payload: &frame.payload,
                }
            }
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
            Event::Fetched { .. } => unreachable!("the replayer requests no group"),
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        };
        if !matches!(event, checker::Event::Frame { .. }) {
            tracing::debug!(at_ms = to_milliseconds(now), "{event:?}");
        }
        self.checker.record_event(now, event);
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
