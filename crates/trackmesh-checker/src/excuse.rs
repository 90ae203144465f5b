//! Decides whether a limit that P1 states explains a shortfall.

use trackmesh_trace::{Micros, Publication};

use crate::ViolationKind::*;
use crate::checker::Oracle;
use crate::oracle::{Interval, Target};
use crate::tolerance::*;
use crate::violation::Shortfall;

impl Oracle {
    pub fn is_excused(&self, shortfall: &Shortfall) -> bool {
        let Shortfall { kind, subscriber, first_due, until, switched_at, .. } = *shortfall;
        let timeout = if kind == SilentStall { NOTICE_TIMEOUT } else { self.get_delivery_timeout() };
        if until.saturating_sub(first_due) <= timeout {
            return true;
        }
        let publication = shortfall.publication.map(|index| &self.trace.publications[index]);
        let flow = Flow { oracle: self, subscriber, publication };
        let due = first_due..shortfall.last_due.min(until);
        // Frames that a successor has displaced can no longer arrive.
        let is_displaced = kind == MissingTail && switched_at.is_some();
        flow.is_overloaded(&due)
            || !is_displaced
                && kind != LateStart
                && flow.is_queued(first_due..switched_at.filter(|_| kind == WrongSource).unwrap_or(until))
            || switched_at.is_some_and(|switched_at| flow.is_disrupted(first_due..switched_at))
            || match kind {
                LateStart => false,
                SilentStall => flow.is_withheld_by_pause(due.end),
                NeedlessPrefixGap => {
                    self.read_outages().faults.first().is_some_and(|(at, _)| *at <= first_due)
                }
                FalseEnd => flow.has_break(first_due..first_due),
                UnreportedTrack => flow.is_delayed(first_due..until),
                _ => flow.has_expired(&due) || flow.is_delayed(first_due..until),
            }
    }
}

/// The frames of one publication on their way to one subscriber, or else the subscriber's own edits.
struct Flow<'a> {
    oracle: &'a Oracle,
    subscriber: usize,
    publication: Option<&'a Publication>,
}

impl Flow<'_> {
    /// Whether no combination of live paths could carry the frames of `due` before they expired, or
    /// within the subscriber's `max_lag`.
    fn is_overloaded(&self, due: &Interval) -> bool {
        let Some(publication) = self.publication else { return false };
        let max_lag = self.oracle.trace.subscribers[self.subscriber].max_lag;
        let min_lag = max_lag.unwrap_or(Micros::MAX).min(RETENTION - DELIVERY_TIMEOUT);
        self.oracle.backlogs.list_overloads((self.subscriber, publication.index), min_lag).iter().any(
            |overload| {
                self.subtract_delivery_timeout(overload.start) <= due.start
                    && due.end <= self.add_recovery_timeout(overload.end)
            },
        )
    }

    /// Whether a backlog that no combination of live paths avoids explains a wait of `times`.
    fn is_queued(&self, times: Interval) -> bool {
        let find_lag = |epoch: &Publication| {
            self.oracle.backlogs.find_longest_lag((self.subscriber, epoch.index), &times)
        };
        self.publication
            .and_then(find_lag)
            .is_some_and(|lag| times.end <= self.add_recovery_timeout(times.start + lag))
    }

    /// Whether one break outlasted the retention of the frames of `due`.
    fn has_expired(&self, due: &Interval) -> bool {
        let reconnect_timeout = RECONNECT_TIMEOUT + self.oracle.delay_allowance;
        self.list_breaks().iter().any(|interval| {
            interval.start <= due.start
                && due.end.max(interval.start).saturating_add(RETENTION)
                    <= interval.end.saturating_add(reconnect_timeout)
        })
    }

    /// Whether a break or a change of path explains that nothing arrived during `times`.
    fn is_delayed(&self, times: Interval) -> bool {
        times.end <= self.add_recovery_timeout(times.start)
            && self.find_path_fault(times.start.saturating_sub(RECOVERY_TIMEOUT)..times.end).is_some()
            || self.has_break(times)
    }

    /// Whether one break, with its recovery, contains `times`.
    fn has_break(&self, times: Interval) -> bool {
        (self.list_breaks().iter()).any(|interval| {
            interval.start <= times.start && times.end <= self.add_recovery_timeout(interval.end)
        })
    }

    /// Whether breaks and changes of path, with their recoveries, together contain `times`.
    fn is_disrupted(&self, times: Interval) -> bool {
        let (breaks, recovery_timeout) = (self.list_breaks(), self.add_recovery_timeout(0));
        let mut time = times.start;
        loop {
            let contains_time = |interval: &&Interval| {
                (interval.start..=self.add_recovery_timeout(interval.end)).contains(&time)
            };
            let fault_times =
                time.saturating_sub(recovery_timeout)..time + self.oracle.get_delivery_timeout();
            let cause =
                breaks.iter().find(contains_time).cloned().or_else(|| self.find_path_fault(fault_times));
            match cause.map(|cause| self.add_recovery_timeout(cause.end)) {
                Some(end) if end < times.end => time = end + 1,
                end => return end.is_some(),
            }
        }
    }

    /// Whether the publisher may have been paused before it sent what was due `at`.
    fn is_withheld_by_pause(&self, at: Micros) -> bool {
        let downtimes = self.publication.map_or(&[][..], |epoch| self.oracle.sources.get_downtimes(epoch));
        (downtimes.iter().filter(|downtime| !downtime.is_crash))
            .any(|pause| (at..=at + ORDER_TOLERANCE).contains(&pause.interval.start))
    }

    /// Returns for each break the times from the oldest frame that it can hold back to its end.
    fn list_breaks(&self) -> Vec<Interval> {
        let Some(publication) = self.publication else { return self.list_outages(Target::OwnRelay) };
        let outages = self.list_outages(Target::Publisher(publication.publisher));
        let downtimes = self.oracle.sources.get_downtimes(publication).iter().map(|downtime| {
            self.find_oldest_unsent_time(publication.publisher, &downtime.interval, &outages)
                ..downtime.interval.end
        });
        downtimes.chain(outages.iter().cloned()).collect()
    }

    /// Returns the time of the oldest frame that only `publisher` may have during its `downtime`: one
    /// that it had not sent, or one that it had sent to a relay that failed or was cut off.
    fn find_oldest_unsent_time(&self, publisher: usize, downtime: &Interval, outages: &[Interval]) -> Micros {
        let relays = &self.oracle.trace.publishers[publisher].relays;
        let times = downtime.start.saturating_sub(self.add_recovery_timeout(0))..downtime.end;
        let failure =
            self.find_relay_fault(relays, &times).map(|fault| self.subtract_delivery_timeout(fault.start));
        let isolation = (self.list_outages(Target::FirstRelayOfPublisher(publisher)).iter())
            .map(|isolation| isolation.start)
            .find(|start| relays.len() > 1 && *start >= self.subtract_delivery_timeout(times.start));
        // An outage that leads up to the fault kept its frames from leaving the relay.
        let extend_time =
            |time| outages.iter().find(|outage| outage.contains(&time)).map_or(time, |outage| outage.start);
        let unsent_time = downtime.start.saturating_sub(ORDER_TOLERANCE);
        failure.into_iter().chain(isolation).map(extend_time).fold(unsent_time, Micros::min)
    }

    fn list_outages(&self, target: Target) -> Vec<Interval> {
        let outages = self.oracle.read_outages().list_outages(self.subscriber, target);
        outages.into_iter().map(|outage| self.subtract_delivery_timeout(outage.start)..outage.end).collect()
    }

    fn find_path_fault(&self, times: Interval) -> Option<Interval> {
        let trace = &self.oracle.trace;
        let relays = &trace.subscribers[self.subscriber].relays;
        match self.publication {
            Some(epoch) => {
                self.oracle.find_path_fault(relays, &trace.publishers[epoch.publisher].relays, times)
            }
            None => self.find_relay_fault(relays, &times),
        }
    }

    fn find_relay_fault(&self, relays: &[usize], times: &Interval) -> Option<Interval> {
        let faults = relays
            .iter()
            .filter_map(|relay| self.oracle.find_path_fault(&[*relay], &[*relay], times.clone()));
        faults.min_by_key(|fault| fault.start)
    }

    fn subtract_delivery_timeout(&self, time: Micros) -> Micros {
        time.saturating_sub(self.oracle.get_delivery_timeout())
    }

    fn add_recovery_timeout(&self, time: Micros) -> Micros {
        time.saturating_add(RECOVERY_TIMEOUT + self.oracle.delay_allowance)
    }
}
