//! Recovering or reporting what was published during a break (D10, D12).

use super::Subscriber;
use crate::Event;
use crate::Prefix;
use crate::PrefixGapReason;
use crate::PrefixSet;
use crate::Scope;
use crate::Seq;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::interest::Availability;
use crate::slot::Slot;
use crate::store::Track;
use crate::store::TrackId;
use crate::subscriber::epochs::Probe;
use crate::subscriber::epochs::Progress;
use crate::subscriber::epochs::Subscription;
use crate::subscriber::epochs::SwitchStart;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::timer::Timer;
use crate::wire::JoinPoint;
use crate::wire::Query;
use crate::wire::SeekTarget;
use crate::wire::Tombstone;
use crate::wire::{QueryBody, SeekId};
use std::collections::BTreeSet;
use std::time::Duration;

pub(super) const SEEK_RETRY_INTERVAL: Duration = Duration::from_millis(750);

impl Subscriber {
    /// Sends a `SEEK` of track `id`, unless an earlier one is probably still in flight.
    pub(super) fn send_seek(
        &mut self,
        context: &mut Context,
        slot: Slot,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        age: Duration,
    ) {
        let is_behind = context.reactions.is_behind(slot);
        if context.has_outbox_capacity(slot) && self.seek_retries.try_send(context.now, id, is_behind) {
            let (path, epoch) = (inbound_tracks[id].path.clone(), inbound_tracks[id].epoch);
            let body = QueryBody::Seek { path, epoch, target: SeekTarget::Age(age) };
            // The send time gives the round trip, and identifies an answer for an earlier coverage of the path.
            context.send_message(
                slot,
                Query::new(SeekId::Start { sent_at: context.now }.into(), Scope::ANY, body).into(),
            );
        }
    }

    /// Returns whether the publisher of track `id` is alive. Otherwise it is asked.
    pub(super) fn probe_publisher(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let retry_at = match (self.get_subscription(id).probe, inbound_tracks.find_supplier(id)) {
            (Probe::Answered, _) => return true,
            (_, None) => return false,
            (Probe::Sent { retry_at }, _) if context.now < retry_at => retry_at,
            (_, Some(slot)) => {
                self.send_seek(context, slot, inbound_tracks, id, Duration::ZERO);
                context.now + SEEK_RETRY_INTERVAL
            }
        };
        self.get_subscription(id).probe = Probe::Sent { retry_at };
        self.deferred_starts.insert(id);
        context.timer_table.set_if_earlier(Timer::Track(id), retry_at);
        false
    }

    /// Asks for the group that was open when the coverage of a seeking epoch began.
    pub(super) fn advance_seek(
        &mut self,
        context: &mut Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) {
        let (Track { path, .. }, now) = (&inbound_tracks[id], context.now);
        let Some(Subscription { progress: Progress::Seeking { retry_at }, .. }) =
            self.subscriptions.get_mut(&id)
        else {
            return;
        };
        let Some((slot, covered_since)) = inbound_tracks.find_supplier(id).zip(self.coverage.get_start(path))
        else {
            return;
        };
        let is_due = now >= *retry_at;
        if is_due {
            *retry_at = now + SEEK_RETRY_INTERVAL;
        }
        context.timer_table.set_if_earlier(Timer::Track(id), *retry_at);
        if is_due {
            let age = now.duration_since(covered_since) + self.rewind.0 + self.get_seek_margin(now, id);
            self.send_seek(context, slot, inbound_tracks, id, age);
            self.deferred_starts.insert(id);
        }
    }

    pub(super) fn get_seek_margin(&self, now: Timestamp, id: TrackId) -> Duration {
        self.seek_margins.get(&id).map_or(Duration::ZERO, |margin| margin.get_duration(now))
    }

    /// Returns whether the `SEEK` sent at `sent_at` had a sufficient margin. Otherwise it is repeated with a greater one.
    fn check_seek_margin(&mut self, context: &mut Context, id: TrackId, sent_at: Timestamp) -> bool {
        let mut margin = self.seek_margins.remove(&id).unwrap_or_default();
        if margin.covers_round_trip(sent_at, context.now) {
            return true;
        }
        if margin.try_increase(sent_at, context.now)
            && let Subscription { progress: Progress::Seeking { retry_at }, .. }
            | Subscription { switch_start: SwitchStart::Sent { retry_at, .. }, .. } =
                self.get_subscription(id)
        {
            *retry_at = context.now;
        }
        self.seek_margins.insert(id, margin);
        false
    }

    /// Handles the `POSITION` that answers the `SEEK` sent at `sent_at`.
    fn handle_position(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        sent_at: Timestamp,
        (start, is_retained, end_seq): (JoinPoint, bool, Seq),
    ) {
        let (now, track) = (context.now, &inbound_tracks[id]);
        let Some((subscription, covered_since)) =
            self.subscriptions.get_mut(&id).zip(self.coverage.get_start(&track.path))
        else {
            return;
        };
        let accepts_oldest_group = matches!(subscription.progress, Progress::Seeking { .. })
            && self.rewind.accepts_oldest_group(context, covered_since);
        // The fetch of an expired group yields its exact gap.
        let expired_start = subscription.expired_start.take().filter(|(query_id, _)| {
            *query_id == sent_at.as_micros() && !is_retained && !accepts_oldest_group
        });
        let (start, is_retained) = expired_start.map_or((start, is_retained), |(_, start)| (start, true));
        let is_sent_since = |time| (time..=now).contains(&sent_at);
        // A greater age cannot change an answer that is already the oldest group.
        let is_oldest = !is_retained || start.group == 0;
        if matches!(subscription.progress, Progress::Seeking { .. })
            && is_sent_since(subscription.announced_at)
        {
            // Its publisher had gone before the request, unless the listing has yet to bring a later origin.
            if end_seq == Seq::ZERO && !track.is_ended && subscription.state == Availability::Detached {
                if !inbound_tracks.awaits_listing(id) && self.check_seek_margin(context, id, sent_at) {
                    self.get_subscription(id).progress = Progress::Candidate;
                    self.remove_subscription(context, inbound_tracks, id, true);
                }
            } else if is_oldest || self.check_seek_margin(context, id, sent_at) {
                self.get_subscription(id).progress = match is_retained {
                    true if track.is_ended && start.seq >= track.join.seq => {
                        Progress::Joinable { was_due: false }
                    }
                    // The answer has overtaken the live stream, so `start` may be the end of the track.
                    true if start.seq > track.join.seq => Progress::Due(track.join),
                    true => Progress::Due(start),
                    false if accepts_oldest_group => Progress::Due(start),
                    // The first group that was due is unknown, so the gap names all that have expired.
                    false => Progress::Due(JoinPoint::default()),
                };
            }
        } else if matches!(subscription.probe, Probe::Sent { .. })
            && is_sent_since(subscription.state_changed_at)
        {
            subscription.probe = Probe::Answered;
        } else if let SwitchStart::Sent { first_sent_at, .. } = subscription.switch_start
            && is_sent_since(first_sent_at)
        {
            if is_oldest || self.check_seek_margin(context, id, sent_at) {
                self.get_subscription(id).switch_start =
                    SwitchStart::Answered(if is_retained { start } else { JoinPoint::default() });
            }
        } else {
            return;
        }
        self.reconcile_epochs(context, inbound_tracks, id);
    }

    pub(super) fn handle_query_answer(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        answer: Query,
        interest: &PrefixSet,
    ) {
        if let QueryBody::Position { path, epoch, .. } | QueryBody::History { path, epoch, .. } = &answer.body
            && let Some(id) = inbound_tracks.get_store().find(path, *epoch)
            && (self.handle_stall_answer(context, inbound_tracks, id, &answer)
                || self.handle_loss_answer(inbound_tracks, id, &answer))
        {
            return;
        }
        match answer.body {
            QueryBody::History { path, epoch, expired_start, .. } => {
                let id = inbound_tracks.get_store().find(&path, epoch);
                if let Some(subscription) = id.and_then(|id| self.subscriptions.get_mut(&id)) {
                    subscription.expired_start = expired_start.map(|start| (answer.query_id, start));
                }
            }
            QueryBody::Position { path, epoch, start, is_retained, end_seq } => {
                let Some(id) = inbound_tracks.get_store().find(&path, epoch) else { return };
                let sent_at = Timestamp::from_micros(answer.query_id);
                if let Some(subscription) = self.subscriptions.get_mut(&id)
                    && subscription.state >= Availability::Stalled
                    && subscription.unreachable_at.is_none()
                    && subscription.preempted_at.is_some_and(|time| (time..=context.now).contains(&sent_at))
                {
                    subscription.extent_known_at = sent_at;
                    inbound_tracks.observe_known_end(id, end_seq);
                    context.timer_table.set_if_earlier(Timer::Track(id), context.now);
                }
                // The answer has overtaken records of a delivered epoch, whose successor must wait for them.
                if self.subscriptions.get(&id).is_some_and(|subscription| {
                    subscription.is_delivering() && matches!(subscription.probe, Probe::Sent { .. })
                }) && end_seq > inbound_tracks[id].known_end
                {
                    return;
                }
                self.seek_retries.handle_answer(context.now, id, sent_at);
                self.handle_idle_answer(context, inbound_tracks, id, sent_at, end_seq);
                self.handle_position(context, inbound_tracks, id, sent_at, (start, is_retained, end_seq));
            }
            QueryBody::Tombstones { entries, .. } => {
                // Such a track may have been delivered, or cannot be remembered, so a skip could be false or repeated.
                let (old_entries, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| {
                    (self.tombstones.is_full(context)
                        || self.tombstones.may_have_dropped(context.now.saturating_sub(entry.end_age)))
                        && !self.tombstones.is_reported(&entry.path, entry.epoch)
                });
                if let Some(age) = old_entries.iter().map(|entry| entry.end_age).min() {
                    let paths = Vec::from_iter(old_entries.into_iter().map(|entry| entry.path));
                    self.report_prefix_gap(context.now, interest, &paths, age, PrefixGapReason::Expired);
                }
                entries.into_iter().for_each(|entry| self.handle_tombstone(context, inbound_tracks, entry))
            }
            QueryBody::Seek { .. }
            | QueryBody::Recall { .. }
            | QueryBody::Probe { .. }
            | QueryBody::UplinkProbe { .. }
            | QueryBody::Padding { .. }
            | QueryBody::Delivery { .. }
            | QueryBody::Outage(_)
            | QueryBody::LongOutage { .. }
            | QueryBody::Overload { .. } => {}
        }
    }

    fn handle_tombstone(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        Tombstone { path, epoch, group_count, end_age, is_ended }: Tombstone,
    ) {
        context.budget.spend(Work::Visit, 1);
        let covered_since = self.coverage.get_start(&path);
        if is_ended && self.tombstones.observe_expiry(&path, epoch, covered_since) {
            inbound_tracks.report_expired_track(context, &path, epoch);
        }
        if let Some(id) = inbound_tracks.get_store().find(&path, epoch)
            && let Some(subscription) = self.subscriptions.get_mut(&id)
        {
            if is_ended
                && subscription.final_group_count.is_none()
                && matches!(subscription.progress, Progress::Lost(_))
            {
                inbound_tracks.report_expired_track(context, &path, epoch);
            }
            subscription.final_group_count =
                subscription.final_group_count.or(is_ended.then_some(group_count));
            let stopped_at = context.now.saturating_sub(end_age);
            subscription.has_invalid_delivery_time |= subscription.unreachable_at.is_some()
                && stopped_at + context.timers.unusable_timeout < subscription.get_delivered_until();
            if subscription.progress.has_started()
                && inbound_tracks[id].is_ended
                && group_count == inbound_tracks[id].join.group
            {
                subscription.stopped_at = subscription.stopped_at.min(stopped_at);
                context.timer_table.set_if_earlier(Timer::Track(id), context.now);
            }
            // No listing that is in progress can bring back an epoch that has ended and expired.
            let has_no_route = subscription.state == Availability::Gone
                || is_ended && inbound_tracks.get_availability(id) == Availability::Pending;
            if !has_no_route || !subscription.progress.is_unreported() || inbound_tracks[id].is_cached_whole()
            {
                return;
            }
            self.remove_subscription(context, inbound_tracks, id, true);
        }
        if covered_since.is_some_and(|time| time + end_age <= context.now)
            && !self.tombstones.is_reported(&path, epoch)
        {
            self.tombstones.insert(
                context,
                (&path, epoch),
                covered_since,
                Progress::Skipped { is_final: is_ended },
                None,
            );
            if is_ended {
                inbound_tracks.report_expired_track(context, &path, epoch);
            }
            self.queue.events.push_back(Event::TrackSkipped { track: path, epoch, is_final: is_ended });
        }
    }

    /// Reports each member of `interest` that overlaps `prefixes`, and was covered `age` ago.
    pub(super) fn report_prefix_gap(
        &mut self,
        now: Timestamp,
        interest: &PrefixSet,
        prefixes: &[Prefix],
        age: Duration,
        reason: PrefixGapReason,
    ) {
        let members = prefixes.iter().flat_map(|prefix| {
            interest.find_covering(prefix).into_iter().chain(interest.iter_within(prefix))
        });
        let members = BTreeSet::from_iter(members.filter(|member| {
            self.coverage.get_earliest_start(member).is_some_and(|start| start + age <= now)
        }));
        self.queue
            .events
            .extend(members.into_iter().map(|prefix| Event::PrefixGap { prefix: prefix.clone(), reason }));
    }
}
