//! Client state machines: interface only. A client has at most one session: `open_session`
//! replaces the previous one. The driver redials after `SessionEvent::Closed`, unless
//! `reason.code.is_refusal()`. Every method also works while there is no session.
#![allow(unused_variables)]
mod event;
use crate::*;
pub use event::*;

pub struct SubscriberCore {}
impl SubscriberCore {
    pub fn new(now: Timestamp, config: ClientConfig) -> Self {
        todo!()
    }
    /// Replaces the interest set. Returns the `edit_id` of the matching `EditApplied`.
    pub fn set_interest(&mut self, now: Timestamp, prefixes: PrefixSet) -> u64 {
        todo!()
    }
    /// Sends an edit to the relay unchecked. Returns the `edit_id` of the matching `EditApplied`.
    pub fn request_raw_edit(&mut self, now: Timestamp, remove: Vec<Prefix>, add: Vec<Prefix>) -> u64 {
        todo!()
    }
    /// Returns the interest set after all requested edits.
    pub fn get_requested_interest(&self) -> &PrefixSet {
        todo!()
    }
    pub fn renew_token(&mut self, now: Timestamp, token: String) {
        todo!()
    }
    /// Returns the oldest unread event. It only pops a queue, so it needs no other driver step.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Tells the state machine that the driver has stopped reading the socket because the
    /// application is slow, so that silence is not blamed on the relay.
    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        todo!()
    }
    pub fn get_session_status(&self, now: Timestamp) -> Option<status::SessionStatus> {
        todo!()
    }
    pub fn get_metrics(&self) -> status::Metrics {
        todo!()
    }
}

pub struct WatcherCore {}
impl WatcherCore {
    pub fn new(now: Timestamp, config: ClientConfig) -> Self {
        todo!()
    }
    pub fn set_interest(&mut self, now: Timestamp, prefixes: PrefixSet) {
        todo!()
    }
    pub fn renew_token(&mut self, now: Timestamp, token: String) {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<ListingEvent> {
        todo!()
    }
    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        todo!()
    }
}

/// One live track of a [`PublisherCore`].
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct TrackHandle {
    index: u32,
    epoch: Epoch,
}
impl TrackHandle {
    pub fn epoch(self) -> Epoch {
        self.epoch
    }
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PublishError {
    #[error("`/` is not a track path")]
    RootPath,
    #[error("frame has {byte_count} bytes, the limit is {}", limits::MAX_FRAME_BYTES)]
    FrameTooLarge { byte_count: usize },
    #[error("the first frame of track {track} must start a group")]
    MissingGroupStart { track: Path },
    #[error("the track with epoch {epoch} has ended")]
    TrackEnded { epoch: Epoch },
}

pub struct PublisherCore {}
impl PublisherCore {
    /// `seed` must be random for each instance: it determines the epochs.
    pub fn new(now: Timestamp, config: ClientConfig, seed: u64) -> Self {
        todo!()
    }
    /// Starts and announces a new epoch of `path`.
    pub fn create_track(&mut self, now: Timestamp, path: Path) -> Result<TrackHandle, PublishError> {
        todo!()
    }
    pub fn write_frame(
        &mut self,
        now: Timestamp,
        track: TrackHandle,
        is_group_start: bool,
        payload: &[u8],
    ) -> Result<(), PublishError> {
        todo!()
    }
    pub fn end_track(&mut self, now: Timestamp, track: TrackHandle) -> Result<(), PublishError> {
        todo!()
    }
    pub fn end_all_tracks(&mut self, now: Timestamp) {
        todo!()
    }
    /// Returns roughly the bytes written by the application and not yet passed to `poll_output`.
    pub fn get_unsent_bytes(&self) -> usize {
        todo!()
    }
    /// Asks the relay to confirm receipt as soon as all records are sent, ahead of its heartbeat.
    pub fn request_flush(&mut self, now: Timestamp) {
        todo!()
    }
    /// Returns whether the current relay has confirmed every record.
    pub fn is_flushed(&self) -> bool {
        todo!()
    }
    pub fn renew_token(&mut self, now: Timestamp, token: String) {
        todo!()
    }
    pub fn get_session_status(&self, now: Timestamp) -> Option<status::SessionStatus> {
        todo!()
    }
    pub fn get_metrics(&self) -> status::Metrics {
        todo!()
    }
}
impl Endpoint for SubscriberCore {
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        todo!()
    }
    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
        todo!()
    }
    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        todo!()
    }
    fn handle_timeout(&mut self, now: Timestamp) {
        todo!()
    }
    fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        todo!()
    }
    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        todo!()
    }
    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        todo!()
    }
    fn poll_timeout(&self) -> Timestamp {
        todo!()
    }
}
impl Endpoint for WatcherCore {
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        todo!()
    }
    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
        todo!()
    }
    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        todo!()
    }
    fn handle_timeout(&mut self, now: Timestamp) {
        todo!()
    }
    fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        todo!()
    }
    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        todo!()
    }
    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        todo!()
    }
    fn poll_timeout(&self) -> Timestamp {
        todo!()
    }
}
impl Endpoint for PublisherCore {
    fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
        todo!()
    }
    fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
        todo!()
    }
    fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        todo!()
    }
    fn handle_timeout(&mut self, now: Timestamp) {
        todo!()
    }
    fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
        todo!()
    }
    fn poll_output(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> OutputStatus {
        todo!()
    }
    fn poll_session_event(&mut self) -> Option<SessionEvent> {
        todo!()
    }
    fn poll_timeout(&self) -> Timestamp {
        todo!()
    }
}
