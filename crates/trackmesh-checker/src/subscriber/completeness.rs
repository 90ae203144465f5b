//! What a track's history lacks when its coverage or the replay ends (P1, P4).

use trackmesh_trace::{Micros, to_milliseconds};

use super::context::Context;
use super::history::{Entry, History};
use super::missing::Obligation;
use super::switches::check_switches;
use crate::ViolationKind::{UnreportedTrack, WrongSource};
use crate::checker::Oracle;
use crate::oracle::Rank;
use crate::tolerance::RETENTION;
use crate::violation::Shortfall;

pub(super) fn check_completeness(oracle: &Oracle, context: &mut Context, history: &History, until: Micros) {
    check_switches(oracle, context, history);
    for shortfall in list_violations(oracle, context, history, until) {
        let publication = &oracle.trace.publications[shortfall.publication.expect("an obligation has one")];
        let detail = format_args!(
            "{} of {} lacks frames from number {}, due since {} ms",
            publication.track,
            oracle.trace.publishers[publication.publisher].id,
            history.find_cursor(publication).map_or(0, |cursor| cursor.next_frame),
            to_milliseconds(shortfall.first_due)
        );
        context.check_shortfall(shortfall, detail);
    }
    for publication in history.list_publications(oracle) {
        record_preferences(Obligation::new(oracle, context.subscriber, history, publication), context, until);
    }
}

/// Returns the frames and the notices that are missing at `until` without an excuse.
pub(super) fn list_violations(
    oracle: &Oracle,
    context: &Context,
    history: &History,
    until: Micros,
) -> Vec<Shortfall> {
    let get_violation = |shortfall: Shortfall| {
        Some(shortfall.end_at(until)).filter(|shortfall| !oracle.is_excused(shortfall))
    };
    // These notices name an epoch, but not its publication.
    let notice_count = history.entries.iter().filter(|entry| !matches!(entry, Entry::Delivered(_))).count();
    let (mut violations, mut missing_notices) = (Vec::new(), Vec::new());
    for publication in history.list_publications(oracle) {
        let obligation = Obligation::new(oracle, context.subscriber, history, publication);
        let missing_frames = obligation.list_missing_frames();
        if history.find_cursor(publication).is_none()
            && !context.has_prefix_gap(history.track, publication.start)
        {
            missing_notices.extend(find_required_notice(obligation, &missing_frames).and_then(get_violation));
        }
        violations.extend(missing_frames.into_iter().filter_map(get_violation));
    }
    violations.extend(missing_notices.into_iter().skip(notice_count));
    violations
}

/// Returns the notice that a publication without a delivery requires.
fn find_required_notice(obligation: Obligation<'_>, missing_frames: &[Shortfall]) -> Option<Shortfall> {
    let end = obligation.publication.end;
    let due = if missing_frames.first().is_some_and(|missing| missing.switched_at.is_none()) {
        missing_frames[0].first_due
    } else if obligation.is_covered_from_start() && end < obligation.oracle.trace.end {
        // Another source was selected. This one may yet be delivered for as long as it is retained.
        end + RETENTION
    } else {
        return None;
    };
    Some(obligation.create_shortfall(UnreportedTrack, due..due))
}

/// Records each tied source whose delivery would be a violation if it were the lower one.
fn record_preferences(obligation: Obligation<'_>, context: &mut Context, until: Micros) {
    let Obligation { oracle, publication, history, .. } = obligation;
    for cursor in history.list_cursors() {
        let other = &oracle.trace.publications[cursor.publication];
        if other.publisher == publication.publisher
            || oracle.sources.compare_ranks(&oracle.trace, publication, other) != Rank::Tied
        {
            continue;
        }
        let [source, other_source] = [publication, other].map(|epoch| oracle.sources.get_source(epoch));
        // A subscriber may start with the source that it hears of first.
        let is_preference = |missing: &Shortfall| {
            missing.kind == WrongSource && !oracle.is_excused(&missing.end_at(until.min(missing.last_due)))
        };
        if (Obligation { lower_tied_source: Some(other_source), ..obligation })
            .list_missing_frames()
            .iter()
            .any(is_preference)
        {
            context.report.source_preferences.insert((other_source, source));
        }
    }
}
