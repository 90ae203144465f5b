//! The publisher: a responder with its own cache, which its relay has standing interest in (D9).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::role::{Application, Client};
use crate::engine::{Engine, implement_endpoint};
use crate::limits::{MAX_FRAGMENT_BYTES, MAX_FRAME_BYTES};
use crate::node::Node;
use crate::plane::{Plane, TrackId};
use crate::session::Session;
use crate::status::{Metrics, SessionStatus};
use crate::wire::{PlaneKind, RecordKind, SessionMessage};
use crate::{ClientConfig, CloseCode, Epoch, OriginId, Path, PeerKind, Timers, Timestamp};

/// How often ended tracks that the relay has not confirmed are examined again.
const RETIRE_INTERVAL: Duration = Duration::from_millis(250);

/// One live track of a [`PublisherCore`].
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct TrackHandle {
    id: TrackId,
    epoch: Epoch,
}

impl TrackHandle {
    pub fn epoch(self) -> Epoch {
        self.epoch
    }
}

/// A refused call of a publisher. It changes nothing.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PublishError {
    #[error("`/` is not a track path")]
    RootPath,
    #[error("frame has {byte_count} bytes, the limit is {MAX_FRAME_BYTES}")]
    FrameTooLarge { byte_count: usize },
    #[error("the first frame of track {track} must start a group")]
    MissingGroupStart { track: Path },
    #[error("the track with epoch {epoch} has ended")]
    TrackEnded { epoch: Epoch },
}

/// The state machine of a publisher.
pub struct PublisherCore(Engine<Client<Publisher>>);

implement_endpoint!(PublisherCore);

impl PublisherCore {
    /// `seed` must be random for each instance: it determines the epochs.
    pub fn new(now: Timestamp, config: ClientConfig, seed: u64) -> Self {
        let publisher = Publisher {
            rng: fastrand::Rng::with_seed(seed),
            write_count: 0,
            unsent_bytes: 0,
            checkpoints: BTreeMap::new(),
            confirmed: Checkpoint { write_count: 0, time: now },
            is_flush_requested: false,
            ended_tracks: VecDeque::new(),
            next_retire_at: Timestamp::MAX,
            reconnect_deadline: None,
        };
        let mut engine = Client::build_engine(now, config, publisher);
        engine.node.data.set_confirmed_time(now);
        Self(engine)
    }

    /// Starts and announces a new epoch of `path`.
    pub fn create_track(&mut self, now: Timestamp, path: Path) -> Result<TrackHandle, PublishError> {
        if path.is_root() {
            return Err(PublishError::RootPath);
        }
        self.0.update(now, |client, node| {
            let epoch = Epoch(client.application.rng.u64(..));
            Ok(TrackHandle { id: node.data.insert_local_track(path, epoch, Duration::ZERO), epoch })
        })
    }

    /// Appends a frame, in fragments if it is large.
    pub fn write_frame(
        &mut self,
        now: Timestamp,
        track: TrackHandle,
        is_group_start: bool,
        payload: &[u8],
    ) -> Result<(), PublishError> {
        let group = count_groups(&self.0.node.data, track)?;
        if payload.len() > MAX_FRAME_BYTES {
            return Err(PublishError::FrameTooLarge { byte_count: payload.len() });
        }
        if group == 0 && !is_group_start {
            return Err(PublishError::MissingGroupStart {
                track: self.0.node.data.tracks[track.id].path.clone(),
            });
        }
        self.0.update(now, |client, node| {
            let mut kind =
                if is_group_start { RecordKind::GroupStart { group } } else { RecordKind::Continuation };
            let mut remainder = payload;
            while remainder.len() > MAX_FRAGMENT_BYTES {
                node.data.publish_record(track.id, kind, true, &remainder[..MAX_FRAGMENT_BYTES]);
                (kind, remainder) = (RecordKind::Continuation, &remainder[MAX_FRAGMENT_BYTES..]);
            }
            node.data.publish_record(track.id, kind, false, remainder);
            node.data.enforce_budget();
            client.application.write_count += 1;
            client.application.unsent_bytes += payload.len().max(1);
        });
        Ok(())
    }

    pub fn end_track(&mut self, now: Timestamp, track: TrackHandle) -> Result<(), PublishError> {
        let group_count = count_groups(&self.0.node.data, track)?;
        self.0.update(now, |client, node| {
            node.data.publish_record(track.id, RecordKind::End { group_count }, false, &[]);
            let publisher = &mut client.application;
            publisher.write_count += 1;
            publisher
                .ended_tracks
                .push_back((Checkpoint { write_count: publisher.write_count, time: now }, track.id));
            publisher.next_retire_at = publisher.next_retire_at.min(now + node.timers().retention);
        });
        Ok(())
    }

    pub fn end_all_tracks(&mut self, now: Timestamp) {
        let tracks = &self.0.node.data.tracks;
        let ids = tracks.iter_within(OriginId::ANY, &Path::root()).filter(|id| !tracks[*id].is_ended);
        for track in ids.map(|id| TrackHandle { id, epoch: tracks[id].epoch }).collect::<Vec<_>>() {
            self.end_track(now, track).expect("the track has not ended");
        }
    }

    /// Returns roughly the bytes written by the application and not yet passed to `poll_output`.
    pub fn get_unsent_bytes(&self) -> usize {
        let publisher = &self.0.role.application;
        let bytes_sent = self.0.node.sessions.iter().next().map_or(0, |(_, session)| session.bytes_sent);
        let idle_offset = publisher.checkpoints.last_key_value().map_or(0, |(offset, _)| *offset);
        publisher.unsent_bytes.saturating_sub(bytes_sent.saturating_sub(idle_offset) as usize)
    }

    /// Asks the relay to confirm receipt as soon as all records are sent, ahead of its heartbeat.
    pub fn request_flush(&mut self, now: Timestamp) {
        self.0.update(now, |client, node| {
            client.application.is_flush_requested = true;
            if let Some((_, session)) = node.sessions.iter().next() {
                node.writable.push(session.id.into());
            }
        });
    }

    /// Returns whether records expired, or were skipped for lag, before any relay confirmed them.
    pub fn has_lost_records(&self) -> bool {
        self.0.node.data.has_skipped_records()
    }

    /// Returns whether a relay has confirmed every record that is not [lost](Self::has_lost_records).
    pub fn is_flushed(&self) -> bool {
        let (publisher, session) = (&self.0.role.application, self.0.node.sessions.iter().next());
        if publisher.reconnect_deadline.is_some()
            || session.is_some_and(|(_, session)| publisher.awaits_fetches(&self.0.node, session))
        {
            return false;
        }
        session.map_or(publisher.confirmed, |(_, session)| publisher.get_confirmed(session)).write_count
            == publisher.write_count
    }

    /// Presents a new token on the current session and on later ones.
    pub fn renew_token(&mut self, now: Timestamp, token: String) {
        self.0.update(now, |client, node| client.renew_token(node, token));
    }

    pub fn get_session_status(&self, now: Timestamp) -> Option<SessionStatus> {
        self.0.node.list_sessions(now).pop()
    }

    pub fn get_metrics(&self) -> Metrics {
        self.0.node.get_metrics()
    }
}

/// Returns how many groups a live track has begun.
#[inline]
fn count_groups(plane: &Plane, handle: TrackHandle) -> Result<u64, PublishError> {
    let track = plane.tracks.get(handle.id).filter(|track| track.epoch == handle.epoch && !track.is_ended);
    let track = track.ok_or(PublishError::TrackEnded { epoch: handle.epoch })?;
    Ok(if track.head_seq == 0 { 0 } else { track.join.group + 1 })
}

/// A point in the application's sequence of writes.
#[derive(Clone, Copy, Debug)]
struct Checkpoint {
    write_count: u64,
    time: Timestamp,
}

#[derive(Debug)]
struct Publisher {
    rng: fastrand::Rng,
    /// Frames and track ends that the application has written.
    write_count: u64,
    /// Payload written since the session last had nothing to send.
    unsent_bytes: usize,
    /// For offsets in the session's output: the writes that precede each.
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// The newest checkpoint that an earlier session's relay has read.
    confirmed: Checkpoint,
    is_flush_requested: bool,
    /// Ended tracks that are still announced, oldest first (D6).
    ended_tracks: VecDeque<(Checkpoint, TrackId)>,
    next_retire_at: Timestamp,
    /// Until when ended tracks wait for another session, because the last relay may not have forwarded them.
    reconnect_deadline: Option<Timestamp>,
}

impl Publisher {
    /// The previous relay may have been cut off from the mesh while it confirmed records. A publisher
    /// that may be about to exit therefore gives the new one time to fetch them.
    fn awaits_fetches(&self, node: &Node, session: &Session) -> bool {
        let Timers { retention, close_timeout, .. } = *node.timers();
        let Some((last_end, _)) = self.ended_tracks.back() else { return false };
        let deadline =
            (session.opened_at.max(last_end.time) + close_timeout).min(session.opened_at + retention);
        let is_repairing = !node.data.get_channel(session.id.into()).outbound.is_caught_up();
        self.confirmed.write_count > 0 && (node.now() < deadline || is_repairing)
    }

    fn get_confirmed(&self, session: &Session) -> Checkpoint {
        self.checkpoints
            .range(..=session.bytes_acknowledged)
            .next_back()
            .map_or(self.confirmed, |(_, checkpoint)| *checkpoint)
    }
}

impl Application for Publisher {
    const KIND: PeerKind = PeerKind::Publisher;
    const PLANE: PlaneKind = PlaneKind::Data;

    fn handle_idle(&mut self, node: &mut Node, stream_bytes: u64, batch: &mut Vec<u8>) {
        let (_, session) = node.sessions.iter().next().expect("output belongs to a session");
        if node.data.get_channel(session.id.into()).outbound.state.synced.len() == 0 {
            return;
        }
        self.unsent_bytes = 0;
        self.checkpoints.insert(stream_bytes, Checkpoint { write_count: self.write_count, time: node.now() });
        while self.checkpoints.keys().nth(1).is_some_and(|offset| *offset <= session.bytes_acknowledged) {
            self.checkpoints.pop_first();
        }
        if std::mem::take(&mut self.is_flush_requested) {
            SessionMessage::Ping.encode(batch);
        }
    }

    fn handle_closed(&mut self, plane: &mut Plane, session: &Session, code: CloseCode) {
        self.confirmed = self.get_confirmed(session);
        self.checkpoints.clear();
        plane.set_confirmed_time(self.confirmed.time);
        if session.peer.is_some() && !code.is_refusal() && !self.ended_tracks.is_empty() {
            self.reconnect_deadline = Some(plane.now + plane.timers.close_timeout);
        }
    }

    /// Withdraws the tracks that ended one retention ago, once a relay has had the chance to get them.
    fn handle_timeout(&mut self, node: &mut Node) {
        let (now, retention) = (node.now(), node.timers().retention);
        self.reconnect_deadline.take_if(|deadline| now >= *deadline);
        if now < self.next_retire_at {
            return;
        }
        let offered_count = match node.sessions.iter().next() {
            Some((_, session)) if now >= session.opened_at + retention => self.write_count,
            Some((_, session)) => self.get_confirmed(session).write_count,
            None => self.confirmed.write_count,
        };
        let is_due = |(end, _): &mut (Checkpoint, TrackId)| {
            now >= end.time + retention && end.write_count <= offered_count
        };
        while let Some((_, id)) = self.ended_tracks.pop_front_if(is_due) {
            node.data.remove_local_track(id);
        }
        let next_deadline = self.ended_tracks.front().map_or(Timestamp::MAX, |(end, _)| end.time + retention);
        self.next_retire_at = next_deadline.max(now + RETIRE_INTERVAL);
    }

    fn poll_timeout(&self) -> Timestamp {
        self.next_retire_at.min(self.reconnect_deadline.unwrap_or(Timestamp::MAX))
    }
}
