//! Scripted queries, and messages about the session as a whole.

use arbitrary::Arbitrary;
use trackmesh_proto::limits::{MAX_MESSAGE_BYTES, MAX_QUERY_HOPS, MAX_TOKEN_BYTES};
use trackmesh_proto::wire::*;
use trackmesh_proto::{
    Alias, CloseCode, CloseReason, OriginId, PrefixGapReason, Rate, Scope, Seq, SessionId,
};
use trackmesh_sim::world::take_message;

use super::values::*;

#[derive(Arbitrary, Clone, Debug)]
pub enum ScriptedSessionMessage {
    Ping,
    Token,
    Grant {
        paths: u8,
    },
    LinkCost(u32),
    GoAway {
        deadline: Number,
    },
    Flush {
        flush_id: Number,
    },
    Confirm {
        flush_id: Number,
        is_complete: bool,
    },
    Partition,
    Refuse,
    Deny {
        is_denied: bool,
    },
    Rate {
        alias: Number,
        rate: u16,
    },
    Pause {
        seq: Number,
        duration_ms: u16,
    },
    Paused {
        alias: Number,
        next_seq: Number,
    },
    Clock {
        time_ms: u64,
        shift: u8,
        delay: u8,
    },
    PrefixGap {
        paths: u8,
        age: Number,
        reason: u8,
    },
    Overdue {
        alias: Number,
        delay: u8,
    },
    Lag {
        delay: u8,
    },
    Health {
        is_short_of_cpu: bool,
        has_saturated_upstreams: bool,
        full_uplink_rank: Option<u8>,
    },
    OriginStop {
        age: Number,
    },
    Expiry {
        age: Number,
        is_missed: bool,
        lifetime: Option<Number>,
    },
    OriginDrain,
    LastPartition {
        age: Number,
    },
    Shutdown,
    Query {
        query_id: Number,
        hop_count: u8,
        hop: u32,
        body: ScriptedQueryBody,
    },
    /// Has the id, the scope and the return path of the last query received.
    Answer(ScriptedQueryBody),
    Unknown {
        byte_count: u16,
    },
}

#[derive(Arbitrary, Clone, Debug)]
pub enum ScriptedQueryBody {
    SeekAge(Number),
    SeekGroup(Number),
    Position { start: [Number; 2], is_retained: bool, end_seq: Number },
    Overload { source_id: Number },
    Recall { max_age: Number, cursor: Number },
    Tombstones { paths: u8, group_count: Number, ages: [Number; 2], next_cursor: Number },
    Probe { is_padded: bool },
    UplinkProbe { route: [Option<Number>; 2], is_padded: bool },
    Padding { is_padded: bool },
}

impl ScriptedSessionMessage {
    /// `input` has every byte that the peer has received.
    pub fn build(self, subject: Subject, input: &[u8]) -> SessionMessage<'static> {
        let (scope, path) = (subject.scope, subject.path.clone());
        match self {
            Self::Ping => SessionMessage::Ping,
            Self::Token => SessionMessage::Token(Token("t".repeat(MAX_TOKEN_BYTES))),
            Self::Grant { paths } => SessionMessage::Grant(expand_path(path, paths).into_iter().collect()),
            Self::LinkCost(cost) => SessionMessage::LinkCost(Some(cost)),
            Self::GoAway { deadline } => SessionMessage::GoAway { deadline: deadline.to_duration() },
            Self::Flush { flush_id } => SessionMessage::Flush { flush_id: flush_id.to_u64() },
            Self::Confirm { flush_id, is_complete } => {
                SessionMessage::Confirm { flush_id: flush_id.to_u64(), is_complete }
            }
            Self::Partition => SessionMessage::Partition(scope.get_origin()),
            Self::Deny { is_denied } => SessionMessage::Deny { path, epoch: subject.epoch, is_denied },
            Self::Rate { alias, rate } => {
                SessionMessage::Rate { alias: Alias(alias.to_u64()), rate: Rate(rate) }
            }
            Self::Pause { seq, duration_ms } => SessionMessage::Pause(trackmesh_proto::wire::Pause {
                path,
                epoch: subject.epoch,
                seq: Seq(seq.to_u64()),
                duration: trackmesh_sim::millis(duration_ms.into()),
            }),
            Self::Paused { alias, next_seq } => {
                SessionMessage::Paused { alias: Alias(alias.to_u64()), next_seq: Seq(next_seq.to_u64()) }
            }
            Self::Clock { time_ms, shift, delay } => {
                SessionMessage::Clock { time_ms: time_ms >> (1 + shift % 63), delay }
            }
            Self::Overdue { alias, delay } => {
                SessionMessage::Overdue(Overdue { scope, tracks: vec![(Alias(alias.to_u64()), delay)] })
            }
            Self::Lag { delay } => SessionMessage::Lag { scope, delay },
            Self::Health { is_short_of_cpu, has_saturated_upstreams, full_uplink_rank } => {
                SessionMessage::Health(Health {
                    is_short_of_cpu,
                    has_saturated_upstreams,
                    full_uplink_rank,
                    shortage_distance: 0,
                })
            }
            Self::OriginStop { age } => {
                SessionMessage::OriginStop { origin: get_origin(scope), age: age.to_duration() }
            }
            Self::Expiry { age, is_missed, lifetime } => SessionMessage::Expiry(Expiry {
                origin: get_origin(scope),
                prefix: path,
                claims_version: is_missed.into(),
                age: age.to_duration(),
                is_missed,
                lifetime: lifetime.map(Number::to_duration),
            }),
            Self::OriginDrain => SessionMessage::OriginDrain(get_origin(scope)),
            Self::LastPartition { age } => {
                SessionMessage::LastPartition { partition: scope.get_origin(), age: age.to_duration() }
            }
            Self::Shutdown => SessionMessage::Close(CloseReason::new(CloseCode::Shutdown, "")),
            Self::Refuse => SessionMessage::Refuse { scope, path },
            Self::PrefixGap { paths, age, reason } => SessionMessage::PrefixGap {
                prefixes: expand_path(path, paths),
                age: age.to_duration(),
                reason: choose_item(&[PrefixGapReason::OriginLost, PrefixGapReason::Expired], reason),
            },
            Self::Query { query_id, hop_count, hop, body } => {
                let hop_count = choose_item(&[0, 1, 2, MAX_QUERY_HOPS - 1, MAX_QUERY_HOPS], hop_count);
                let return_path = vec![SessionId(hop.into()); hop_count];
                Query { return_path, ..Query::new(query_id.to_u64(), scope, body.build(subject)) }.into()
            }
            Self::Answer(body) => find_last_query(input)
                .map_or(SessionMessage::Ping, |query| Query { body: body.build(subject), ..query }.into()),
            Self::Unknown { byte_count } => {
                let body = &[0; MAX_MESSAGE_BYTES][..MAX_MESSAGE_BYTES.min(byte_count.into())];
                SessionMessage::Unknown { message_type: 0x7f, body }
            }
        }
    }
}

fn get_origin(scope: Scope) -> OriginId {
    scope.get_origin().unwrap_or(OriginId(0))
}

fn find_last_query(mut input: &[u8]) -> Option<Query> {
    let queries = std::iter::from_fn(|| take_message(&mut input)).filter_map(|message| match message {
        Message::Session(SessionMessage::Query(query)) => Some(*query),
        _ => None,
    });
    queries.last()
}

impl ScriptedQueryBody {
    fn build(self, Subject { path, epoch, scope, .. }: Subject) -> QueryBody {
        /// This many fit in one message with the longest return path.
        const MAX_TOMBSTONE_COUNT: usize = 23;
        match self {
            Self::SeekAge(age) => QueryBody::Seek { path, epoch, target: SeekTarget::Age(age.to_duration()) },
            Self::SeekGroup(group) => {
                QueryBody::Seek { path, epoch, target: SeekTarget::Group(group.to_u64()) }
            }
            Self::Position { start, is_retained, end_seq } => QueryBody::Position {
                path,
                epoch,
                start: build_join_point(start),
                is_retained,
                end_seq: Seq(end_seq.to_u64()),
            },
            Self::Overload { source_id } => QueryBody::Overload {
                source_id: source_id.to_u64(),
                relay: get_origin(scope),
                throughput: source_id.to_u64() >> 2,
            },
            Self::Recall { max_age, cursor } => {
                QueryBody::Recall { prefix: path, max_age: max_age.to_duration(), cursor: cursor.to_u64() }
            }
            Self::Tombstones { paths, group_count, ages, next_cursor } => {
                let ([end_age, complete_age], group_count) =
                    (ages.map(Number::to_duration), group_count.to_u64());
                let paths = expand_path(path, paths).into_iter().take(MAX_TOMBSTONE_COUNT);
                let entries = paths
                    .map(|path| Tombstone {
                        path,
                        epoch,
                        group_count,
                        end_age,
                        is_ended: group_count % 2 == 0,
                    })
                    .collect();
                QueryBody::Tombstones { entries, next_cursor: next_cursor.to_u64(), complete_age }
            }
            Self::Probe { is_padded } => QueryBody::Probe { is_padded },
            Self::UplinkProbe { route, is_padded } => {
                let route = route.into_iter().flatten().map(|number| SessionId(number.to_u64())).collect();
                QueryBody::UplinkProbe { route, is_padded }
            }
            Self::Padding { is_padded } => QueryBody::Padding { is_padded },
        }
    }
}
