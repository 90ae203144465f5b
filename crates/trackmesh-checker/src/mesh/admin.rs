//! The parts of the admin API's responses that the checker reads.

use serde::{Deserialize, Serialize};

/// A response of the admin API that cannot be interpreted.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AdminError {
    #[error("invalid /v1/sessions response: {0}")]
    Sessions(#[from] serde_json::Error),
    #[error("the /metrics response has no counter `{name}`")]
    MissingCounter { name: String },
}

#[derive(Deserialize)]
pub(super) struct Session {
    pub peer: String,
    pub kind: SessionKind,
    #[serde(default)]
    pub id: u64,
    #[serde(default)]
    pub uptime_ms: u64,
    pub inbound: Direction,
    pub outbound: Direction,
}

#[derive(Deserialize, Eq, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(super) enum SessionKind {
    Relay,
    Client,
}

#[derive(Deserialize)]
pub(super) struct Direction {
    pub interest: Vec<Interest>,
    pub route_digest: String,
    #[serde(flatten)]
    pub totals: DirectionTotals,
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct DirectionTotals {
    pub route_count: u64,
    pub frame_count: u64,
    pub payload_bytes: u64,
    pub header_bytes: u64,
    pub control_bytes: u64,
    pub edit_count: u64,
    pub crossing_edit_count: u64,
    pub route_change_count: u64,
}

#[derive(Deserialize, Hash)]
pub(super) struct Interest {
    pub origin: String,
    pub prefix: String,
    /// Different shares have no track in common. `None` is all tracks.
    pub share: Option<u8>,
}

macro_rules! define_counters {
    ($($name:ident),*) => {
        /// Totals of one or more relay processes, from `/metrics`.
        #[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
        pub(crate) struct Counters {
            $(pub $name: u64,)*
        }

        impl Counters {
            pub fn parse(text: &str) -> Result<Self, AdminError> {
                Ok(Self { $($name: parse_counter(text, stringify!($name))?,)* })
            }

            pub fn merge(&mut self, other: Self) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

define_counters!(
    frames_sent,
    header_bytes_sent,
    control_bytes_sent,
    payload_bytes_received,
    duplicate_bytes_received,
    upstream_changes
);

fn parse_counter(text: &str, key: &str) -> Result<u64, AdminError> {
    let name = format!("trackmesh_{key}_total");
    find_metric(text, &name).ok_or(AdminError::MissingCounter { name })
}

/// Returns the value of the metric `name` that has no labels.
pub(super) fn find_metric(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}
