//! Checks promises P1 to P6 for a replayed trace, and builds the replay report.
//!
//! The checker knows the trace, the events that subscribers received and the responses of the
//! admin API. It performs no I/O and shares no code with the protocol or the client library.
//!
//! A [`Checker`] holds what follows from the trace. Each [`SubscriberChecker`] and each host's
//! [`MeshChecker`] produce a [`PartialReport`]. Partial reports merge in any order, and
//! [`Checker::build_report`] turns the result into a [`Report`].

mod checker;
mod event;
mod excuse;
mod histogram;
mod mesh;
mod oracle;
mod report;
mod subscriber;
mod tolerance;
mod violation;

pub use checker::Checker;
pub use event::{EndReason, Event};
pub use histogram::Distribution;
pub use mesh::{
    AdminError, Endpoint, InterestMoves, LinkInterval, MeshChecker, MonitoredLink, RestartSummary, Sample,
};
pub use report::{
    BackupTimes, BlackScreen, FaultSummary, HopLoad, HopWait, HostLoad, HostSecond, JoinWaits, PartialReport,
    Phase, PhaseKind, ProcessLoad, ProcessRole, RelayCrash, RelayUsage, RelayWaits, Report, RoleSummary,
    SampledJoin, SecondSummary, SlowHost, SlowJoin, SlowJoins, Spread, StageWaits, ViolationSummary,
};
pub use subscriber::{DeliveryRecorder, OpenWaits, SubscriberChecker};
pub use violation::{Promise, ViolationKind};
