//! How long a track that was interrupted or lost had no frame.

use trackmesh_trace::Micros;

use super::context::Context;
use super::history::History;
use crate::checker::Oracle;

/// Records the interruption that began at `since`, and is over at `until`.
#[cold]
pub(super) fn record_interruption(
    oracle: &Oracle,
    context: &mut Context,
    history: &History,
    since: Micros,
    until: Micros,
) {
    let end = find_interruption_end(oracle, context, history, until);
    context.report.interruption_times.record(end.saturating_sub(since));
}

/// Returns `until`, or the earlier time since which the path is not requested or not published.
pub(super) fn find_interruption_end(
    oracle: &Oracle,
    context: &Context,
    history: &History,
    until: Micros,
) -> Micros {
    let publications = history.list_publications(oracle).filter(|publication| publication.start <= until);
    let published_until = publications.map(|publication| publication.end).max();
    published_until.into_iter().chain(context.find_uncovering_time(history.track)).fold(until, Micros::min)
}
