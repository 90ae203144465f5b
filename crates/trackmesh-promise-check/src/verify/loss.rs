//! P1, P2 and P4 for frames that did not arrive: a loss needs a physical cause, and a notice.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use super::interest::Subscription;
use super::loss_limits::{Physics, is_other_source_selected};
use super::{Evidence, RETENTION, Rule, SCHEDULING_TOLERANCE, Violation};
use crate::history::Event;
use crate::payload::FrameId;
use crate::plan::{Node, Seconds};

/// What one subscription received of one publication.
struct Delivery<'a> {
    subscription: &'a Subscription<'a>,
    frame_times: &'a [Seconds],
    group_frames: usize,
    /// Maps the index of each received frame to the index of its event.
    received: BTreeMap<usize, usize>,
    epoch: Option<&'a str>,
}

pub fn check_losses(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let mut physics = Physics::new(evidence);
    for subscription in &evidence.subscriptions {
        let mut frameless_epochs = list_frameless_epochs(subscription);
        for &publication in &subscription.publications {
            let mut delivery = Delivery::new(evidence, subscription, publication);
            let publisher = Node::Publisher(evidence.plan.publications[publication].publisher);
            let delay = evidence.get_connectivity(publisher, Node::Subscriber(subscription.subscriber)).delay;
            let required_frames = delivery.get_required_frames(delay);
            if delivery.epoch.is_none() && !required_frames.is_empty() {
                delivery.epoch = frameless_epochs.next();
            }

            let (mut avoidable, mut silent) = (Vec::new(), Vec::new());
            // The rest of a group cannot be decoded after a frame that was unavoidably lost.
            let mut undecodable_group = None;
            for index in required_frames.filter(|index| !delivery.received.contains_key(index)) {
                let group = Some(index / delivery.group_frames);
                let frame = FrameId { publication, index };
                if group != undecodable_group && physics.is_deliverable(subscription, frame) {
                    avoidable.push(index);
                } else {
                    undecodable_group = group;
                }
                if !delivery.has_notice(index, || is_other_source_selected(evidence, subscription, frame)) {
                    silent.push(index);
                }
            }

            let silence_rule = if delivery.epoch.is_some() { Rule::SilentLoss } else { Rule::UnnamedTrack };
            for (rule, indices) in [(Rule::AvoidableLoss, avoidable), (silence_rule, silent)] {
                if let (Some(&first), Some(&last)) = (indices.first(), indices.last()) {
                    let (first_time, last_time) = (delivery.frame_times[first], delivery.frame_times[last]);
                    let detail = format!(
                        "{} of {} frames of publication {publication}: indices {first} to {last}, sent from \
                         {first_time:.2} to {last_time:.2} s",
                        indices.len(),
                        delivery.frame_times.len(),
                    );
                    violations.push(Violation::in_subscription(rule, subscription, first_time, &detail));
                }
            }
        }
    }
}

impl<'a> Delivery<'a> {
    fn new(evidence: &'a Evidence, subscription: &'a Subscription, publication: usize) -> Self {
        let frames = subscription.list_frames().filter(|(_, frame)| frame.publication == publication);
        let received: BTreeMap<_, _> =
            frames.map(|(event_index, frame)| (frame.index, event_index)).collect();
        let track = received.values().next().and_then(|&index| subscription.events[index].1.get_track());
        Self {
            subscription,
            frame_times: &evidence.history.publications[publication].frame_times,
            group_frames: evidence.plan.publications[publication].format.group_frames,
            received,
            epoch: track.map(|(_, epoch)| epoch),
        }
    }

    /// Returns the indices of the frames that must be delivered or reported.
    ///
    /// They start with the first group that began after the edit could have reached the publisher,
    /// `delay` away, or with an earlier one that was delivered. Delivery may be late, so a subscriber
    /// that removes the path forgoes the frames that had neither arrived nor expired by then.
    fn get_required_frames(&self, delay: Seconds) -> Range<usize> {
        let period = &self.subscription.period;
        let count_frames_before = |limit| self.frame_times.partition_point(|&time| time < limit);
        let mut start = count_frames_before(period.start + delay + SCHEDULING_TOLERANCE)
            .next_multiple_of(self.group_frames);
        let mut end = count_frames_before(period.end - RETENTION);
        for (_, event) in self.list_events(0..self.subscription.events.len()) {
            match event {
                Event::TrackStarted { group, .. } => start = start.min(group * self.group_frames),
                Event::TrackEnded { reason, .. } if reason == "finished" => end = usize::MAX,
                Event::Frame { payload: Some(frame), .. } => {
                    start = start.min(frame.index - frame.index % self.group_frames);
                    end = end.max(frame.index);
                }
                _ => {}
            }
        }
        start..end.min(self.frame_times.len())
    }

    /// Returns whether an event between the neighbouring received frames reports the loss of `index`.
    ///
    /// A start at or before `index` cancels earlier notices. A later start, or `superseded`, suffices only if the
    /// frame `is_unselected`.
    fn has_notice(&self, index: usize, is_unselected: impl Fn() -> bool) -> bool {
        let start = self.received.range(..index).next_back().map_or(0, |(_, &event_index)| event_index);
        let end = self
            .received
            .range(index..)
            .next()
            .map_or(self.subscription.events.len(), |(_, &event_index)| event_index);
        self.list_events(start..end).fold(false, |has_notice, (time, event)| match event {
            Event::TrackStarted { group, frame, .. } => {
                index < group * self.group_frames + frame && (has_notice || is_unselected())
            }
            _ if has_notice => true,
            Event::Gap { first_group, last_group, .. } => {
                (*first_group..=*last_group).contains(&(index / self.group_frames))
            }
            Event::TrackEnded { reason, .. } if reason == "superseded" => is_unselected(),
            Event::TrackEnded { reason, .. } => reason != "finished" && reason != "uncovered",
            Event::TrackSkipped { .. } => true,
            Event::PrefixGap { .. } => self.received.is_empty() && *time > self.frame_times[0],
            _ => false,
        })
    }

    /// Lists the events at `indices`, except those of other epochs.
    fn list_events(&self, indices: Range<usize>) -> impl Iterator<Item = &(Seconds, Event)> {
        let events = indices.map(|index| self.subscription.events[index]);
        events.filter(|(_, event)| event.get_track().is_none_or(|(_, epoch)| Some(epoch) == self.epoch))
    }
}

/// Lists the epochs that were named but delivered no frame. No payload ties them to a publication, so
/// each accounts for one undelivered publication, in order.
fn list_frameless_epochs<'a>(subscription: &'a Subscription) -> impl Iterator<Item = &'a str> {
    let get_epoch = |index: usize| Some(subscription.events[index].1.get_track()?.1);
    let mut known_epochs: HashSet<_> =
        subscription.list_frames().filter_map(|(index, _)| get_epoch(index)).collect();
    (0..subscription.events.len()).filter_map(get_epoch).filter(move |epoch| known_epochs.insert(epoch))
}
