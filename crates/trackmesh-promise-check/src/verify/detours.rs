//! A costlier link carries no frames while a cheaper path works and has room.

use super::{Evidence, Rule, Violation};

pub fn check_detours(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for link in &evidence.plan.links {
        let Some(start) = link.idle_from else { continue };
        violations.extend(link.list_directions().into_iter().filter_map(|(sender, receiver)| {
            let samples = evidence.get_samples(sender).iter().filter(|sample| sample.period.start >= start);
            let counts: Vec<_> = samples
                .filter_map(|sample| Some(sample.find_session(receiver)?.outbound.frame_count))
                .collect();
            let frame_count: u64 =
                counts.array_windows().map(|[before, after]| after.saturating_sub(*before)).sum();
            let detail = format!("{sender} sent {frame_count} frames to {receiver} after {start:.2} s");
            (frame_count > 0).then(|| Violation::new(Rule::NeedlessDetour, detail))
        }));
    }
}
