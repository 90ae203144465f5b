//! `ANNOUNCE`: a route's state, and the facts of its track.

use std::borrow::{Borrow, Cow};
use std::time::Duration;

use super::group_runs::{GroupRun, decode_group_runs, encode_group_runs};
use super::message::MessageType;
use super::parameters::write_parameter;
use super::{JoinPoint, Parameters, Reader, WireError, Writer};
use crate::limits::{MAX_PARAMETER_BYTES, MAX_SEQ};
use crate::{Alias, Epoch, Path, Scope, Seq, Source};

const IS_ENDED: u8 = 1;
const HAS_TIMING: u8 = 2;

const PREDECESSOR: u8 = 0;
const CONTINUOUS: u8 = 1;
const GROUP_RUNS: u8 = 2;
const PREDECESSOR_RUNS: u8 = 3;
const FIRST_ALLOWED: u8 = 4;

const MAX_JOIN_POINT_BYTES: usize = 16;

/// Activates a route (D3), changes the state of an active one, or says that its track has ended (S3).
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Announce<P = Path, M = TrackMetadata> {
    pub scope: Scope,
    pub alias: Alias,
    pub path: P,
    pub epoch: Epoch,
    pub state: RouteState,
    pub is_ended: bool,
    /// When the epoch began, in microseconds after the `start_time` of its source. It differs for each epoch (S1).
    pub start_offset: u64,
    /// Without one, that of the session's previous `ANNOUNCE` applies.
    pub timing: Option<AgeTiming>,
    pub age: Duration,
    pub join: JoinPoint,
    /// The time since the record at `join` was published.
    pub join_age: Duration,
    /// The `seq` of the next live record.
    pub next_seq: Seq,
    /// Every record below this exists.
    pub end_seq: Seq,
    pub metadata: M,
    /// The group starts of an ended track, newest first. Those beyond half of [`MAX_PARAMETER_BYTES`] are not sent.
    pub group_runs: Box<[GroupRun]>,
}

/// Borrows from a track, whose reference counts several threads would otherwise write to.
pub type AnnounceRef<'a> = Announce<&'a Path, Cow<'a, TrackMetadata>>;

/// When and how accurately `age` and `join_age` were measured (L6).
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct AgeTiming {
    /// The sender's clock, as in `CLOCK`.
    pub time_ms: u64,
    /// The most by which `age` can be too low, because of its unmeasured time on earlier links.
    pub max_error_ms: u16,
}

/// The facts of a track, all constant but `first_allowed`. Most tracks of one source have the same.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub struct TrackMetadata {
    pub source: Source,
    /// The priority among the tracks of a link.
    pub priority: u8,
    pub predecessor: Option<Predecessor>,
    /// The [`Announce::group_runs`] of `predecessor`.
    pub predecessor_runs: Box<[GroupRun]>,
    /// Whether a pause of this track alone is a failure of its source (S2).
    pub is_continuous: bool,
    /// The group that was the newest when a denial was lifted. No earlier record is delivered (D14).
    pub first_allowed: JoinPoint,
    /// Relays pass them on.
    pub parameters: Parameters,
}

/// The previous epoch of the same path and source, which has ended.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Predecessor {
    pub epoch: Epoch,
    pub end: JoinPoint,
}

/// The state of a route (S2). The active states are in ascending order of preference.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, strum::FromRepr)]
#[repr(u8)]
pub enum RouteState {
    /// Dropped by a cut, with its cursor kept (E6). No message has this state.
    Parked = 0,
    /// The publisher has left.
    Detached = 1,
    /// The source has stopped sending, or has not begun.
    Stalled = 2,
    /// A greater source is live, so the route carries no live records.
    Held = 3,
    Live = 4,
}

impl RouteState {
    #[inline]
    pub fn is_active(self) -> bool {
        self != Self::Parked
    }

    #[inline]
    pub fn has_live_records(self) -> bool {
        self.is_active() && self != Self::Held
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        reader.read_enum("state", |value| Self::from_repr(value).filter(|state| state.is_active()))
    }
}

impl Announce {
    /// Returns the announcement of a live track that has just begun.
    pub fn new(scope: Scope, alias: Alias, path: Path, epoch: Epoch) -> Self {
        let (is_ended, start_offset, age, join, join_age, next_seq, end_seq, metadata) = Default::default();
        Self {
            scope,
            alias,
            path,
            epoch,
            state: RouteState::Live,
            is_ended,
            start_offset,
            timing: None,
            age,
            join,
            join_age,
            next_seq,
            end_seq,
            metadata,
            group_runs: Box::default(),
        }
    }

    pub fn get_max_error_ms(&self) -> u16 {
        self.timing.map_or(0, |timing| timing.max_error_ms)
    }
}

impl<P: Borrow<Path>, M: Borrow<TrackMetadata>> Announce<P, M> {
    pub fn encode_message(&self, output: &mut Vec<u8>) {
        output.write_framed(|body| {
            self.encode(body);
            MessageType::Announce as u8
        });
    }

    pub(super) fn encode(&self, body: &mut Vec<u8>) {
        let TrackMetadata {
            source,
            priority,
            predecessor,
            ref predecessor_runs,
            is_continuous,
            first_allowed,
            ref parameters,
        } = *self.metadata.borrow();
        body.write_u64(self.scope.0);
        body.write_varint(self.alias.0);
        body.write_text(self.path.borrow().as_str());
        body.write_u64(self.epoch.0);
        body.extend([
            self.state as u8,
            (IS_ENDED * u8::from(self.is_ended)) | (HAS_TIMING * u8::from(self.timing.is_some())),
        ]);
        body.write_varint(self.start_offset);
        if let Some(AgeTiming { time_ms, max_error_ms }) = self.timing {
            body.write_varint(time_ms);
            body.write_varint(max_error_ms.into());
        }
        body.write_duration(self.age);
        body.write_join_point(self.join);
        body.write_duration(self.join_age);
        body.write_varint(self.next_seq.0);
        body.write_varint(self.end_seq.0);
        body.extend([priority, source.priority]);
        body.write_varint(source.start_time.min(MAX_SEQ));
        body.write_u64(source.id);
        write_parameter(body, PREDECESSOR, predecessor, |body, predecessor| {
            body.write_u64(predecessor.epoch.0);
            body.write_join_point(predecessor.end);
        });
        write_parameter(body, CONTINUOUS, is_continuous.then_some(()), |_, ()| {});
        let first_allowed = Some(first_allowed)
            .filter(|start| start.seq > Seq::ZERO && parameters.count_free_bytes(3) >= MAX_JOIN_POINT_BYTES);
        write_parameter(body, FIRST_ALLOWED, first_allowed, Vec::write_join_point);
        let max_run_bytes = parameters.count_free_bytes(2 + usize::from(first_allowed.is_some()));
        for (parameter_type, runs) in [(GROUP_RUNS, &self.group_runs), (PREDECESSOR_RUNS, predecessor_runs)] {
            let value = encode_group_runs(runs, max_run_bytes);
            write_parameter(body, parameter_type, value.as_deref(), Vec::extend_from_slice);
        }
        parameters.encode(body);
    }
}

impl Announce {
    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (scope, alias) = (reader.read_scope()?, Alias(reader.read_bounded("alias", MAX_SEQ - 1)?));
        let (path, epoch, state) =
            (reader.read_path()?, Epoch(reader.read_u64()?), RouteState::decode(reader)?);
        let flags = reader.read_enum("flags", |flags| (flags <= (IS_ENDED | HAS_TIMING)).then_some(flags))?;
        let mut group_runs = Box::default();
        Ok(Self {
            scope,
            alias,
            path,
            epoch,
            state,
            is_ended: flags & IS_ENDED != 0,
            start_offset: reader.read_bounded("start_offset", MAX_SEQ)?,
            timing: (flags & HAS_TIMING != 0).then(|| read_timing(reader)).transpose()?,
            age: reader.read_duration("age")?,
            join: reader.read_join_point()?,
            join_age: reader.read_duration("join_age")?,
            next_seq: reader.read_seq("next_seq")?,
            end_seq: reader.read_seq("end_seq")?,
            metadata: read_metadata(reader, &mut group_runs)?,
            group_runs,
        })
    }
}

fn read_timing(reader: &mut Reader<'_>) -> Result<AgeTiming, WireError> {
    Ok(AgeTiming {
        time_ms: reader.read_varint()?,
        max_error_ms: reader.read_bounded("max_error_ms", u16::MAX.into())? as u16,
    })
}

/// Also sets `group_runs`, which is among the same parameters.
fn read_metadata(
    reader: &mut Reader<'_>,
    group_runs: &mut Box<[GroupRun]>,
) -> Result<TrackMetadata, WireError> {
    let (priority, mut predecessor, mut is_continuous) = (reader.read_u8()?, None, false);
    let source = Source {
        priority: reader.read_u8()?,
        start_time: reader.read_bounded("start_time", MAX_SEQ)?,
        id: reader.read_u64()?,
    };
    let (mut predecessor_runs, mut first_allowed) = Default::default();
    let parameters = Parameters::decode(reader, MAX_PARAMETER_BYTES, |parameter_type, value| {
        match parameter_type {
            PREDECESSOR => {
                predecessor =
                    Some(Predecessor { epoch: Epoch(value.read_u64()?), end: value.read_join_point()? })
            }
            CONTINUOUS => is_continuous = true,
            GROUP_RUNS => *group_runs = decode_group_runs(value)?,
            PREDECESSOR_RUNS => predecessor_runs = decode_group_runs(value)?,
            FIRST_ALLOWED => first_allowed = value.read_join_point()?,
            _ => return Ok(false),
        }
        Ok(true)
    })?;
    Ok(TrackMetadata {
        source,
        priority,
        predecessor,
        predecessor_runs,
        is_continuous,
        first_allowed,
        parameters,
    })
}
