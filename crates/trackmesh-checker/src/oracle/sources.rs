//! The sources of a trace, their ranks, and when their processes did not run.

use rustc_hash::FxHashMap;
use trackmesh_trace::{Action, Fault, Micros, Publication, PublisherFault, Trace};

use super::Interval;
use crate::tolerance::ORDER_TOLERANCE;

/// An interval in which a publisher's process did not run.
pub(crate) struct Downtime {
    pub interval: Interval,
    /// Whether it began with a kill, and not with a pause.
    pub is_crash: bool,
}

/// How one source ranks against another.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Rank {
    Lower,
    /// The sources have one priority and began together, so either may be the higher.
    Tied,
    Higher,
}

pub(crate) struct Sources {
    /// For each publication, the first publication of its source, which identifies the source.
    first_publications: Vec<usize>,
    /// By (publisher, process), in ascending time.
    downtimes: FxHashMap<(usize, usize), Vec<Downtime>>,
}

impl Sources {
    pub fn new(trace: &Trace) -> Self {
        let mut sources = FxHashMap::default();
        let first_publications = (trace.publications.iter())
            .map(|epoch| {
                *sources.entry((epoch.publisher, epoch.process, epoch.source_priority)).or_insert(epoch.index)
            })
            .collect();
        let mut downtimes: FxHashMap<_, Vec<Downtime>> = FxHashMap::default();
        for event in &trace.events {
            let Action::Fault(Fault::Publisher { publisher, process, kind }) = event.action else { continue };
            let downtimes = downtimes.entry((publisher, process)).or_default();
            match downtimes.last_mut().filter(|downtime| downtime.interval.end == Micros::MAX) {
                Some(pause) if kind == PublisherFault::Resume => pause.interval.end = event.at,
                Some(_) => {}
                None => downtimes.push(Downtime {
                    interval: event.at..Micros::MAX,
                    is_crash: kind == PublisherFault::Kill,
                }),
            }
        }
        Self { first_publications, downtimes }
    }

    pub fn get_source(&self, publication: &Publication) -> usize {
        self.first_publications[publication.index]
    }

    pub fn get_downtimes(&self, publication: &Publication) -> &[Downtime] {
        self.downtimes.get(&(publication.publisher, publication.process)).map_or(&[], Vec::as_slice)
    }

    /// Ranks the source of `publication` against that of `other`: by priority, and then the later is the higher.
    pub fn compare_ranks(&self, trace: &Trace, publication: &Publication, other: &Publication) -> Rank {
        let [own_rank, other_rank] = [publication, other]
            .map(|epoch| (epoch.source_priority, trace.publications[self.get_source(epoch)].start));
        if own_rank.0 == other_rank.0 && own_rank.1.abs_diff(other_rank.1) < ORDER_TOLERANCE {
            Rank::Tied
        } else if own_rank < other_rank {
            Rank::Lower
        } else {
            Rank::Higher
        }
    }
}
