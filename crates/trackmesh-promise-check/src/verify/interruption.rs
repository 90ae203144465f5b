//! P4 while a path is dead: the subscriber is told, instead of waiting in silence.

use super::{Evidence, Rule, SCHEDULING_TOLERANCE, Violation};
use crate::payload::FrameId;
use crate::plan::{Node, Seconds};

/// How long after its path has died a track may have neither a frame nor a notice.
const NOTICE_TIMEOUT: Seconds = 3.0;

pub fn check_interruptions(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let history = evidence.history;
    for subscription in &evidence.subscriptions {
        let subscriber = Node::Subscriber(subscription.subscriber);
        let reading_times = evidence.network.get_running_times(subscriber);
        for (event_index, frame) in subscription.list_frames() {
            let Some(send_time) = history.get_send_time(frame) else { continue };
            let next_send_time = history.get_send_time(FrameId { index: frame.index + 1, ..frame });
            let start = subscription.events[event_index].0.max(next_send_time.unwrap_or(send_time));
            let next_event_time =
                subscription.events.get(event_index + 1).map_or(history.end_time, |(time, _)| *time);
            let end = next_event_time.min(subscription.period.end);
            if end - start < NOTICE_TIMEOUT {
                continue;
            }
            let connectivity =
                evidence.get_connectivity(Node::Publisher(evidence.get_publisher(frame)), subscriber);
            let Some(outage) = connectivity.live_times.complement().clip_to(start..end).next() else {
                continue;
            };
            for silence in reading_times.clip_to(outage.start..end) {
                if silence.end - silence.start > NOTICE_TIMEOUT + SCHEDULING_TOLERANCE {
                    let detail =
                        format!("no frame and no notice from {:.2} to {:.2} s", silence.start, silence.end);
                    violations.push(Violation::in_subscription(
                        Rule::SilentInterruption,
                        subscription,
                        start,
                        &detail,
                    ));
                }
            }
        }
    }
}
