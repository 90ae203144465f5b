//! A track that has room is on time, and a subscriber stays within its `max_lag` and one group.

use super::{Evidence, Rule, SCHEDULING_TOLERANCE, Violation};
use crate::plan::Seconds;

const MAX_ON_TIME_LAG: Seconds = 0.5;
/// Buffers that fill when an overload begins have drained by this time.
const BUFFER_DRAIN_TIME: Seconds = 4.0;

pub fn check_lags(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for subscription in &evidence.subscriptions {
        let max_lag_ms = evidence.plan.subscribers[subscription.subscriber].max_lag_ms;
        violations.extend(subscription.list_frames().find_map(|(index, frame)| {
            let time = subscription.events[index].0;
            let lag = time - evidence.history.get_send_time(frame)?;
            let publication = &evidence.plan.publications[frame.publication];
            let max_lag = if publication.on_time_from.is_some_and(|start| time >= start) {
                MAX_ON_TIME_LAG
            } else {
                // A fault can hold back a frame that has been sent.
                let is_steady =
                    evidence.plan.faults.is_empty() && time >= publication.period.start + BUFFER_DRAIN_TIME;
                f64::from(max_lag_ms.filter(|_| is_steady)?) / 1e3
                    + publication.format.group_frames as f64 / publication.format.frame_rate
            };
            (lag > max_lag + SCHEDULING_TOLERANCE).then(|| {
                let detail = format!("lag is {lag:.2} s at {time:.2} s, expected at most {max_lag:.2} s");
                Violation::in_subscription(Rule::AvoidableLag, subscription, time, &detail)
            })
        }));
    }
}
