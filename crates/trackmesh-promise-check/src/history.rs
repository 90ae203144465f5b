//! The record of a run: what was sent, received, injected and sampled, with the actual times.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::payload::{self, FrameId};
use crate::plan::{Fault, Node, Plan, Seconds};

#[derive(Clone, Debug, Default, Serialize)]
pub struct History {
    /// Indexed as in the plan.
    pub publications: Vec<PublicationRecord>,
    /// Indexed as in the plan.
    pub subscribers: Vec<SubscriberRecord>,
    /// Indexed by relay.
    pub samples: Vec<Vec<Sample>>,
    pub faults: Vec<(Seconds, Fault)>,
    pub exits: Vec<Exit>,
    pub end_time: Seconds,
    /// Connections that the proxies accepted, beyond the first of each link.
    pub reconnect_count: usize,
    pub failed_load_client_count: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct PublicationRecord {
    /// When each frame was written to the publisher.
    pub frame_times: Vec<Seconds>,
    pub end_time: Option<Seconds>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SubscriberRecord {
    /// When each edit of the plan was written to the subscriber.
    pub edit_times: Vec<Seconds>,
    pub events: Vec<(Seconds, Event)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Exit {
    pub time: Seconds,
    pub node: Node,
    /// `None` after a signal.
    pub code: Option<i32>,
}

/// An output line of `sub --json`.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    EditApplied {
        prefixes: BTreeSet<String>,
    },
    TrackStarted {
        track: String,
        epoch: String,
        group: usize,
        #[serde(default)]
        frame: usize,
    },
    Frame {
        track: String,
        epoch: String,
        group: usize,
        frame: usize,
        /// `None` if the bytes are not those of a published frame.
        #[serde(deserialize_with = "payload::deserialize_payload")]
        payload: Option<FrameId>,
    },
    Gap {
        track: String,
        epoch: String,
        first_group: usize,
        last_group: usize,
        reason: String,
    },
    PrefixGap {
        prefix: String,
    },
    TrackInterrupted {
        track: String,
        epoch: String,
    },
    TrackResumed {},
    TrackEnded {
        track: String,
        epoch: String,
        reason: String,
    },
    TrackSkipped {
        track: String,
        epoch: String,
    },
    SessionClosed {
        reason: String,
    },
    #[serde(other)]
    Other,
}

/// One reading of a relay's admin API, taken at some time within `period`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sample {
    pub period: Range<Seconds>,
    pub counters: Counters,
    pub sessions: Vec<Session>,
    pub tracks: Vec<Track>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Counters {
    pub duplicate_bytes_received: u64,
    pub payload_bytes_received: u64,
    pub upstream_changes: u64,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Session {
    pub peer: String,
    pub inbound: Flow,
    pub outbound: Flow,
}

/// One direction of a session, as one end reports it.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Flow {
    pub interest: BTreeSet<InterestEntry>,
    pub route_count: u64,
    pub route_digest: String,
    pub frame_count: u64,
}

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct InterestEntry {
    pub origin: String,
    pub prefix: String,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Track {
    pub path: String,
    pub epoch: String,
    pub downstreams: Vec<Route>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Route {
    pub peer: String,
    pub cursor: u64,
}

impl History {
    pub fn new(plan: &Plan) -> Self {
        Self {
            publications: vec![PublicationRecord::default(); plan.publications.len()],
            subscribers: vec![SubscriberRecord::default(); plan.subscribers.len()],
            samples: vec![Vec::new(); plan.relay_count],
            ..Self::default()
        }
    }

    pub fn get_send_time(&self, frame: FrameId) -> Option<Seconds> {
        self.publications.get(frame.publication)?.frame_times.get(frame.index).copied()
    }
}

impl Event {
    /// Returns the path and epoch that the event names.
    pub fn get_track(&self) -> Option<(&str, &str)> {
        match self {
            Self::TrackStarted { track, epoch, .. }
            | Self::Frame { track, epoch, .. }
            | Self::Gap { track, epoch, .. }
            | Self::TrackInterrupted { track, epoch }
            | Self::TrackEnded { track, epoch, .. }
            | Self::TrackSkipped { track, epoch } => Some((track, epoch)),
            _ => None,
        }
    }

    pub fn get_frame_id(&self) -> Option<FrameId> {
        match self {
            Self::Frame { payload, .. } => *payload,
            _ => None,
        }
    }
}

impl Sample {
    pub fn find_session(&self, peer: Node) -> Option<&Session> {
        let name = peer.to_string();
        self.sessions.iter().find(|session| session.peer == name)
    }
}
