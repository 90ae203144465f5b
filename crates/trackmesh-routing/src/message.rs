//! The wire format of a routing message body: a sequence of entries.

use std::borrow::Cow;
use std::time::Duration;

use super::claims::MAX_CLAIM_BYTES;
use super::hops::{HopList, HopTag, MAX_LISTED_HOPS};
use crate::limits::MAX_RELAY_ID_BYTES;
use crate::wire::{Reader, WireError, Writer};
use crate::{OriginId, Prefix};

/// Costs saturate here, which takes 2^23 hops at the highest link and transit costs.
pub const MAX_COST: u64 = (1 << 56) - 1;
/// Leaves room in a varint for `base` plus the length of a claim list.
const MAX_CLAIMS_BASE: u64 = 1 << 62;

const HOPS: u8 = 0;
const PATH: u8 = 1;
const RETRACT: u8 = 2;
const SEQNO_REQUEST: u8 = 3;
const CLAIMS: u8 = 4;
const CLAIMS_REQUEST: u8 = 5;
const TABLE_END: u8 = 6;
const PING: u8 = 7;
const PONG: u8 = 8;
const FILTER: u8 = 9;
const FILTER_END: u8 = 10;
const FILTER_MARKER: u8 = 11;
const DIGEST: u8 = 12;

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Entry<'a> {
    /// Defines the next `hops_index` of this message, counting from 0.
    Hops(HopList),
    /// Replaces the sender's path to `origin`.
    Path {
        origin: OriginId,
        seqno: u32,
        cost: u64,
        hops_index: u64,
        claims_version: u64,
    },
    /// Withdraws the sender's path to `origin`, which has dropped all its claims up to `dropped_version`.
    Retract {
        origin: OriginId,
        dropped_version: u64,
    },
    /// Asks for a path whose seqno is at least `seqno` (R3).
    SeqnoRequest {
        origin: OriginId,
        seqno: u32,
        /// Whether it is only for a secondary upstream. Its sender repeats it, so it may be ignored (R9).
        is_optional: bool,
    },
    /// Extends or replaces the claim list of `origin` (R5).
    Claims {
        origin: OriginId,
        suffix: ClaimSuffix<'a>,
    },
    /// Asks for the claims that follow `claims_version`.
    ClaimsRequest {
        origin: OriginId,
        claims_version: u64,
    },
    /// Follows the last path of the initial table (L3).
    TableEnd,
    /// Asks for a `Pong` with the same `nonce`, to tell an id conflict from a restart.
    Ping {
        nonce: u64,
    },
    Pong {
        nonce: u64,
    },
    /// Asks for the origins, present and future, whose claims overlap `prefix`, or ends that request (R10).
    Filter {
        prefix: Prefix,
        is_added: bool,
    },
    /// Asks for a `FilterMarker` with the same `version`.
    FilterEnd {
        version: u64,
    },
    /// Follows the paths that the changes before that `FilterEnd` have added.
    FilterMarker {
        version: u64,
    },
    /// Replaces the sender's digest (R11). `uptime` is that of its process, in whole seconds.
    Digest {
        digest: Digest,
        uptime: Duration,
    },
    /// An entry of a later version, which is ignored.
    Unknown {
        entry_type: u8,
    },
}

/// The origins that a relay reaches.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct Reachability {
    pub origin_count: u64,
    /// Only its equality has a meaning.
    pub hash: u64,
}

/// What an edge and its neighbour tell each other, in order to decide whether the edge carries transit (R11).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Digest {
    pub reachability: Reachability,
    /// The sender lacks the whole table, and `reachability` is that of its neighbours.
    pub is_stub: bool,
    /// The sender has another usable neighbour.
    pub is_multihomed: bool,
    /// The sender's neighbours disagree, and the receiver reaches the fewest origins.
    pub offers_transit: bool,
    /// The receiver is to advertise every origin.
    pub requests_transit: bool,
}

/// An origin's claim list from `start_index` to its end.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct ClaimSuffix<'a> {
    pub relay_id: &'a str,
    pub base: u64,
    pub start_index: u16,
    pub prefix_count: u16,
    /// Left encoded, because most receivers already have the claims from another neighbour.
    pub encoded_prefixes: Cow<'a, [u8]>,
}

impl ClaimSuffix<'_> {
    pub fn get_version(&self) -> u64 {
        self.base + u64::from(self.start_index) + u64::from(self.prefix_count)
    }
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, WireError> {
        // A later version may append fields to an entry.
        let (entry_type, reader) = (reader.read_u8()?, &mut reader.read_body()?);
        Ok(match entry_type {
            HOPS => {
                let link_count = read_u16(reader, "link_count")?;
                let tag_count = reader.read_bounded("tag_count", MAX_LISTED_HOPS as u64)?;
                let tags = (0..tag_count).map(|_| reader.read_u64().map(HopTag));
                Self::Hops(HopList { link_count, tags: tags.collect::<Result<_, _>>()? })
            }
            PATH => Self::Path {
                origin: read_origin(reader)?,
                seqno: read_seqno(reader)?,
                cost: reader.read_bounded("cost", MAX_COST)?,
                hops_index: reader.read_varint()?,
                claims_version: reader.read_varint()?,
            },
            RETRACT => Self::Retract { origin: read_origin(reader)?, dropped_version: reader.read_varint()? },
            SEQNO_REQUEST => Self::SeqnoRequest {
                origin: read_origin(reader)?,
                seqno: read_seqno(reader)?,
                is_optional: !reader.is_empty() && reader.read_u8()? == 1,
            },
            CLAIMS => Self::Claims {
                origin: read_origin(reader)?,
                suffix: ClaimSuffix {
                    relay_id: reader.read_text("relay id length", MAX_RELAY_ID_BYTES)?,
                    base: reader.read_bounded("base", MAX_CLAIMS_BASE)?,
                    start_index: read_u16(reader, "start_index")?,
                    prefix_count: read_u16(reader, "prefix_count")?,
                    encoded_prefixes: {
                        let byte_count = reader.read_bounded("byte_count", MAX_CLAIM_BYTES as u64)?;
                        reader.read_bytes(byte_count as usize)?.into()
                    },
                },
            },
            CLAIMS_REQUEST => {
                Self::ClaimsRequest { origin: read_origin(reader)?, claims_version: reader.read_varint()? }
            }
            TABLE_END => Self::TableEnd,
            PING => Self::Ping { nonce: reader.read_varint()? },
            PONG => Self::Pong { nonce: reader.read_varint()? },
            FILTER => Self::Filter { prefix: reader.read_path()?, is_added: reader.read_u8()? == 1 },
            FILTER_END => Self::FilterEnd { version: reader.read_varint()? },
            FILTER_MARKER => Self::FilterMarker { version: reader.read_varint()? },
            DIGEST => {
                let reachability =
                    Reachability { origin_count: reader.read_varint()?, hash: reader.read_u64()? };
                let flags = reader.read_varint()?;
                let [is_stub, is_multihomed, offers_transit, requests_transit] =
                    std::array::from_fn(|index| flags >> index & 1 == 1);
                Self::Digest {
                    digest: Digest { reachability, is_stub, is_multihomed, offers_transit, requests_transit },
                    uptime: Duration::from_secs(reader.read_bounded("uptime", u32::MAX.into())?),
                }
            }
            _ => Self::Unknown { entry_type },
        })
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.write_framed(|body| self.encode_body(body));
    }

    #[inline]
    fn encode_body(&self, body: &mut Vec<u8>) -> u8 {
        match self {
            &Self::Unknown { entry_type } => entry_type,
            Self::Hops(list) => {
                body.write_varint(list.link_count.into());
                body.write_varint(list.tags.len() as u64);
                list.tags.iter().for_each(|tag| body.write_u64(tag.0));
                HOPS
            }
            &Self::Path { origin, seqno, cost, hops_index, claims_version } => {
                write_fields(body, PATH, origin, &[seqno.into(), cost, hops_index, claims_version])
            }
            &Self::Retract { origin, dropped_version } => {
                write_fields(body, RETRACT, origin, &[dropped_version])
            }
            &Self::SeqnoRequest { origin, seqno, is_optional } => {
                write_fields(body, SEQNO_REQUEST, origin, &[seqno.into(), is_optional.into()])
            }
            Self::Claims { origin, suffix } => {
                write_fields(body, CLAIMS, *origin, &[]);
                body.write_text(suffix.relay_id);
                body.write_varint(suffix.base);
                body.write_varint(suffix.start_index.into());
                body.write_varint(suffix.prefix_count.into());
                body.write_varint(suffix.encoded_prefixes.len() as u64);
                body.extend_from_slice(&suffix.encoded_prefixes);
                CLAIMS
            }
            &Self::ClaimsRequest { origin, claims_version } => {
                write_fields(body, CLAIMS_REQUEST, origin, &[claims_version])
            }
            Self::TableEnd => TABLE_END,
            Self::Filter { prefix, is_added } => {
                body.write_text(prefix.as_str());
                body.push((*is_added).into());
                FILTER
            }
            &Self::FilterEnd { version } => {
                body.write_varint(version);
                FILTER_END
            }
            &Self::FilterMarker { version } => {
                body.write_varint(version);
                FILTER_MARKER
            }
            &Self::Digest { digest, uptime } => {
                let flags =
                    [digest.is_stub, digest.is_multihomed, digest.offers_transit, digest.requests_transit];
                body.write_varint(digest.reachability.origin_count);
                body.write_u64(digest.reachability.hash);
                body.write_varint(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u64::from(flag)));
                body.write_varint(uptime.as_secs());
                DIGEST
            }
            &Self::Ping { nonce } => {
                body.write_varint(nonce);
                PING
            }
            &Self::Pong { nonce } => {
                body.write_varint(nonce);
                PONG
            }
        }
    }
}

fn read_origin(reader: &mut Reader<'_>) -> Result<OriginId, WireError> {
    reader.read_origin()?.ok_or(WireError::InvalidValue { field: "origin", value: 0 })
}

fn read_seqno(reader: &mut Reader<'_>) -> Result<u32, WireError> {
    Ok(reader.read_bounded("seqno", u32::MAX.into())? as u32)
}

fn read_u16(reader: &mut Reader<'_>, field: &'static str) -> Result<u16, WireError> {
    Ok(reader.read_bounded(field, u16::MAX.into())? as u16)
}

#[inline]
fn write_fields(body: &mut Vec<u8>, entry_type: u8, origin: OriginId, varints: &[u64]) -> u8 {
    body.write_u64(origin.0);
    varints.iter().for_each(|value| body.write_varint(*value));
    entry_type
}
