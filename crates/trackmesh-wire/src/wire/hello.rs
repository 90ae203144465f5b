//! `HELLO`: a range of versions, and typed parameters.

use std::time::Duration;

use super::decode::{read_link_cost, read_token};
use super::encode::write_truncated;
use super::parameters::write_parameter;
use super::{Parameters, Reader, Token, VERSION, WireError, Writer};
use crate::limits::{MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_TOKEN_BYTES};
use crate::{OriginId, PeerKind};

const ORIGIN: u8 = 0;
const SESSION_NUMBER: u8 = 1;
const LINK_COST: u8 = 2;
const MAX_LAG: u8 = 3;
const ADMIN_ADDRESS: u8 = 4;
const TOKEN: u8 = 5;
const HEARTBEAT_INTERVAL: u8 = 6;
const MAX_ENTRIES: u8 = 7;
const PARTITION: u8 = 8;
const MAX_SHARE_PREFIXES: u8 = 9;
const REPORTS_DRAINS: u8 = 10;
const ACCEPTS_TOKEN_REFUSAL: u8 = 11;
const IS_EDGE: u8 = 12;
const ACCEPTS_HEARTBEAT_INTERVAL: u8 = 16;
const CLIENT_ID: u8 = 30;

/// The first message in each direction.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Hello {
    /// The sender speaks every version from [`VERSION`] to this. A session uses the highest that both ends speak.
    pub max_version: u64,
    pub kind: PeerKind,
    /// A relay's id or a client's name.
    pub name: String,
    /// A relay's incarnation; `None` for a client.
    pub origin: Option<OriginId>,
    /// Increases with each session of the sender. It decides between duplicate sessions.
    pub session_number: u64,
    pub link_cost: Option<u32>,
    pub max_lag: Option<Duration>,
    pub admin_address: String,
    pub token: Token,
    /// Equal in a client's successive sessions with one relay; or 0.
    pub client_id: u64,
    /// The longest time between two `ACK`s of the sender (L1).
    pub heartbeat_interval: Option<Duration>,
    /// The prefixes, and separately the routes, that a relay accepts from a neighbour (E10).
    pub max_entries: Option<u64>,
    /// The initial value of `PARTITION` (L5).
    pub partition: Option<OriginId>,
    /// The prefixes that a relay accepts from a client, if it accepts them in the classes of shares too (L8).
    pub max_share_prefixes: Option<u64>,
    /// Set by every relay, and read only by 0.5.0, which otherwise expects no `ORIGIN_DRAIN` and no answer to `OUTAGE`.
    pub reports_drains: bool,
    /// Whether a client handles `TOKEN_REFUSED`, as each does from 0.5.0.
    pub accepts_token_refusal: bool,
    /// Whether a relay gets only the origins in its filter (R10). It is `None` if the relay serves no filter.
    pub is_edge: Option<bool>,
    /// Whether the sender handles `HEARTBEAT_INTERVAL` (L1).
    pub accepts_heartbeat_interval: bool,
    pub parameters: Parameters,
}

impl Hello {
    /// Returns a `HELLO` without parameters.
    pub fn new(kind: PeerKind, name: &str) -> Self {
        let (origin, session_number, link_cost, max_lag, admin_address, token) = Default::default();
        let (heartbeat_interval, max_entries, partition, parameters) = Default::default();
        Self {
            max_version: VERSION,
            kind,
            name: name.into(),
            origin,
            session_number,
            link_cost,
            max_lag,
            admin_address,
            token,
            client_id: 0,
            heartbeat_interval,
            max_entries,
            partition,
            max_share_prefixes: None,
            reports_drains: false,
            accepts_token_refusal: false,
            is_edge: None,
            accepts_heartbeat_interval: false,
            parameters,
        }
    }

    pub(super) fn encode(&self, body: &mut Vec<u8>) {
        body.write_varint(VERSION);
        body.write_varint(self.max_version);
        body.push(self.kind as u8);
        write_truncated(body, &self.name, MAX_NAME_BYTES);
        write_parameter(body, ORIGIN, self.origin.map(|origin| origin.0), Vec::write_u64);
        write_parameter(
            body,
            SESSION_NUMBER,
            Some(self.session_number).filter(|number| *number != 0),
            Vec::write_u64,
        );
        write_parameter(body, LINK_COST, self.link_cost.map(u64::from), Vec::write_varint);
        write_parameter(body, MAX_LAG, self.max_lag, Vec::write_duration);
        for (parameter_type, text, max_bytes) in
            [(ADMIN_ADDRESS, &self.admin_address, MAX_NAME_BYTES), (TOKEN, &self.token.0, MAX_TOKEN_BYTES)]
        {
            let text = Some(text).filter(|text| !text.is_empty());
            write_parameter(body, parameter_type, text, |body, text| write_truncated(body, text, max_bytes));
        }
        write_parameter(body, HEARTBEAT_INTERVAL, self.heartbeat_interval, Vec::write_duration);
        write_parameter(body, MAX_ENTRIES, self.max_entries, Vec::write_u64);
        write_parameter(body, PARTITION, self.partition.map(|origin| origin.0), Vec::write_u64);
        write_parameter(body, MAX_SHARE_PREFIXES, self.max_share_prefixes, Vec::write_u64);
        write_parameter(body, REPORTS_DRAINS, self.reports_drains.then_some(()), |_, ()| {});
        write_parameter(body, ACCEPTS_TOKEN_REFUSAL, self.accepts_token_refusal.then_some(()), |_, ()| {});
        write_parameter(body, IS_EDGE, self.is_edge.map(u8::from), Vec::push);
        write_parameter(
            body,
            ACCEPTS_HEARTBEAT_INTERVAL,
            self.accepts_heartbeat_interval.then_some(()),
            |_, ()| {},
        );
        write_parameter(body, CLIENT_ID, Some(self.client_id).filter(|id| *id != 0), Vec::write_u64);
        self.parameters.encode(body);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (version, max_version) = (reader.read_varint()?, reader.read_varint()?);
        if !(version..=max_version).contains(&VERSION) {
            return Err(WireError::UnsupportedVersion { version });
        }
        let kind = reader.read_enum("peer kind", PeerKind::from_repr)?;
        let mut hello =
            Self { max_version, ..Self::new(kind, reader.read_text("name length", MAX_NAME_BYTES)?) };
        hello.parameters = Parameters::decode(reader, MAX_MESSAGE_BYTES, |parameter_type, value| {
            match parameter_type {
                ORIGIN => hello.origin = value.read_origin()?,
                SESSION_NUMBER => hello.session_number = value.read_u64()?,
                LINK_COST => hello.link_cost = read_link_cost(value)?,
                MAX_LAG => hello.max_lag = Some(value.read_duration("max_lag")?),
                ADMIN_ADDRESS => {
                    hello.admin_address = value.read_text("admin_address length", MAX_NAME_BYTES)?.into()
                }
                TOKEN => hello.token = read_token(value)?,
                HEARTBEAT_INTERVAL => {
                    hello.heartbeat_interval = Some(value.read_duration("heartbeat_interval")?)
                }
                MAX_ENTRIES => hello.max_entries = Some(value.read_u64()?),
                PARTITION => hello.partition = value.read_origin()?,
                MAX_SHARE_PREFIXES => hello.max_share_prefixes = Some(value.read_u64()?),
                REPORTS_DRAINS => hello.reports_drains = true,
                ACCEPTS_TOKEN_REFUSAL => hello.accepts_token_refusal = true,
                IS_EDGE => hello.is_edge = Some(value.read_bool("is_edge")?),
                ACCEPTS_HEARTBEAT_INTERVAL => hello.accepts_heartbeat_interval = true,
                CLIENT_ID => hello.client_id = value.read_u64()?,
                _ => return Ok(false),
            }
            Ok(true)
        })?;
        Ok(hello)
    }
}
