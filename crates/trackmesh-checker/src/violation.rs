//! Kinds of violation, and their mergeable counts and examples.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use trackmesh_trace::Micros;

use crate::checker::Oracle;
use crate::oracle::Interval;
use crate::tolerance::RETENTION;

const MAX_EXAMPLES_PER_KIND: usize = 5;
/// Bounds the shortfalls of one subscriber, and those of a serialised report. A fault that is
/// added later cannot excuse a shortfall beyond this limit.
const MAX_SHORTFALLS: usize = 256;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::VariantArray)]
pub enum Promise {
    /// Every group arrives exactly once and in order while a live path exists.
    P1,
    /// A track that stays covered has no gap and no duplicate across an edit.
    P2,
    /// Sessions agree at rest, and sends stop within 2 s.
    P3,
    /// Loss is explicit.
    P4,
    /// An invalid edit closes the session.
    P5,
    /// A relay forwards exactly what its neighbours want, once.
    P6,
}

macro_rules! define_kinds {
    ($($(#[$doc:meta])* $kind:ident => [$($promise:ident),+],)*) => {
        /// What went wrong.
        #[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::Display)]
        #[serde(rename_all = "snake_case")]
        #[strum(serialize_all = "snake_case")]
        pub enum ViolationKind {
            $($(#[$doc])* $kind,)*
        }

        impl ViolationKind {
            /// Returns the promises that a violation of this kind breaks.
            pub fn get_promises(self) -> &'static [Promise] {
                match self {
                    $(Self::$kind => &[$(Promise::$promise),+],)*
                }
            }
        }
    };
}

define_kinds! {
    /// The payload is not the one that was published at this track, epoch, group and index.
    WrongPayload => [P1],
    /// A frame repeats or is out of order.
    DuplicateFrame => [P1, P4],
    /// Frames were skipped without a gap notice.
    SkippedFrames => [P1, P4],
    /// An event is outside the span from a track's start to its end, two such spans overlap, a finished
    /// or skipped epoch is named again, or an ended epoch follows a later one.
    EventOutOfOrder => [P1],
    /// A gap notice for groups that a live path with enough capacity could have carried.
    NeedlessGap => [P1],
    /// A prefix gap before any fault.
    NeedlessPrefixGap => [P1],
    /// A source was delivered in place of a higher one that was live and had a path.
    WrongSource => [P1],
    /// Of two sources that began together, each was preferred to the other.
    SourceDisagreement => [P1],
    /// A covered track never started.
    MissingTrack => [P1],
    /// A track started at a later group than required.
    LateStart => [P1],
    /// Delivery stopped before the track or its coverage ended.
    MissingTail => [P1],
    /// The trace contradicts the reason for which a track ended.
    FalseEnd => [P1],
    /// A relay refused a subscriber that sent only valid edits.
    SubscriberRefused => [P1],
    /// There is not exactly one result for a subscriber whose host had no power loss.
    SubscriberNotChecked => [P1],
    /// A relay exited although no fault asked for it.
    RelayCrashed => [P1],
    /// A track that stayed covered ended, repeated or skipped at an edit.
    DiscontinuityAtEdit => [P2],
    /// An edit was applied late or never.
    EditNotApplied => [P3],
    /// The set in force is not the set that the subscriber requested.
    WrongInterest => [P3],
    /// Frames of a removed prefix kept arriving.
    LateStop => [P3],
    /// The two ends of a link disagree at rest.
    SessionDisagreement => [P3],
    /// A working link has no session at rest, or a broken link has one.
    WrongSessionState => [P3],
    /// A running relay's sessions were not sampled at rest.
    RelayNotChecked => [P3],
    /// A relay keeps upstream interest that nothing downstream needs.
    StaleInterest => [P3, P6],
    /// A track stalled and the subscriber was not told.
    SilentStall => [P4],
    /// A covered track never started, and no notice names it or its prefix.
    UnreportedTrack => [P4],
    /// A gap notice names a group that was delivered or not published, or omits a lost one.
    InexactGap => [P4],
    /// An invalid edit did not close its session with the matching reason.
    InvalidEditNotRefused => [P5],
    /// A frame, track or route is outside the interest set.
    OutsideInterest => [P6],
    /// A relay requests one origin's tracks from two neighbours at rest.
    DuplicateUpstream => [P6],
    /// A relay received bytes that it had, with no fault on its paths and no path change.
    DuplicateBytes => [P6],
}

/// Something that a subscriber did not receive in time. It is a violation unless the trace excuses it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Shortfall {
    pub kind: ViolationKind,
    pub subscriber: usize,
    /// `None` if only the subscriber's own relay is involved.
    pub publication: Option<usize>,
    /// When the first missing item was due.
    pub first_due: Micros,
    /// When the last missing item was due.
    pub last_due: Micros,
    /// The time at which the items were still missing; `Micros::MAX` if they never arrive.
    pub until: Micros,
    /// If another source took over, the time up to which a fault must justify that.
    pub switched_at: Option<Micros>,
}

impl Shortfall {
    /// Returns a shortfall of items that never arrive.
    pub fn new(kind: ViolationKind, subscriber: usize, publication: Option<usize>, due: Interval) -> Self {
        Self {
            kind,
            subscriber,
            publication,
            first_due: due.start,
            last_due: due.end,
            until: Micros::MAX,
            switched_at: None,
        }
    }

    /// Returns the part of the shortfall that is known at `until`.
    pub fn end_at(self, until: Micros) -> Self {
        Self { until, switched_at: self.switched_at.map(|at| at.min(until)), ..self }
    }
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct KindTotal {
    pub count: u64,
    pub examples: Vec<(String, Option<Shortfall>)>,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Violations {
    pub totals: BTreeMap<ViolationKind, KindTotal>,
    /// Counted violations that a fault which is not yet known may still excuse.
    #[serde(serialize_with = "serialize_bounded")]
    shortfalls: Vec<(Shortfall, u64)>,
}

impl Violations {
    pub fn record(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        self.count_violation(kind, None, describe);
    }

    /// Counts `shortfall`, and keeps its times for [`Self::remove_excused`]. Similar shortfalls
    /// share the smallest time span that contains them all, which is never easier to excuse.
    pub fn record_shortfall(
        &mut self,
        oracle: &Oracle,
        shortfall: Shortfall,
        describe: impl FnOnce() -> String,
    ) {
        self.count_violation(shortfall.kind, Some(shortfall), describe);
        let get_key = |entry: &Shortfall| {
            let source =
                entry.publication.map(|index| oracle.sources.get_source(&oracle.trace.publications[index]));
            (entry.kind, entry.subscriber, source, entry.first_due / RETENTION, entry.switched_at.is_some())
        };
        if let Some((span, count)) =
            self.shortfalls.iter_mut().find(|(span, _)| get_key(span) == get_key(&shortfall))
        {
            span.first_due = span.first_due.min(shortfall.first_due);
            span.last_due = span.last_due.max(shortfall.last_due);
            span.until = span.until.max(shortfall.until);
            span.switched_at = span.switched_at.max(shortfall.switched_at);
            *count += 1;
        } else if self.shortfalls.len() < MAX_SHORTFALLS {
            self.shortfalls.push((shortfall, 1));
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, other_total) in other.totals {
            let total = self.totals.entry(kind).or_default();
            total.count += other_total.count;
            total.examples.extend(other_total.examples);
            total.examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
        self.shortfalls.extend(other.shortfalls);
    }

    pub fn remove_excused(&mut self, is_excused: impl Fn(&Shortfall) -> bool) {
        for (shortfall, count) in self.shortfalls.extract_if(.., |(shortfall, _)| is_excused(shortfall)) {
            let total = self.totals.entry(shortfall.kind).or_default();
            total.count = total.count.saturating_sub(count);
        }
        self.totals.retain(|_, total| {
            total.examples.retain(|(_, shortfall)| !shortfall.as_ref().is_some_and(&is_excused));
            total.count > 0
        });
    }

    fn count_violation(
        &mut self,
        kind: ViolationKind,
        shortfall: Option<Shortfall>,
        describe: impl FnOnce() -> String,
    ) {
        let total = self.totals.entry(kind).or_default();
        total.count += 1;
        if total.examples.len() < MAX_EXAMPLES_PER_KIND {
            total.examples.push((describe(), shortfall));
        }
    }
}

fn serialize_bounded<S: Serializer>(
    shortfalls: &[(Shortfall, u64)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(shortfalls.iter().take(MAX_SHORTFALLS))
}
