//! Reads the first message of each request of a viewer, and serves it or passes it to the MoQ library.

use std::sync::Arc;
use std::time::Duration;

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Path, PathOwned, StreamError, origin, track};
use tokio::time::timeout;

use super::announcements::{AnnouncementStream, AnnouncementViewer};
use super::feed::Feeds;
use super::group_stream::{GroupSender, SessionSender};
use super::probe::write_estimates;
use super::subscription::Subscription;
use super::wire::{Draft, Preferences, Request};
use crate::egress::{NEWEST_GROUP, TrackStarts};
use crate::listings::Listings;
use crate::load::Traffic;
use crate::names::{build_track_path, parse_broadcast_prefix};
use crate::refusal::REWIND_UNAVAILABLE;
use crate::transport::{FilteredTransport, IncomingRequest};
use crate::viewer_log::{TrackRecord, ViewerLog};

/// Bounds the wait for the answer to a request, which is only recorded. The web player gives up after as long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// What the gateway has for one viewer.
pub(crate) struct ViewerResources {
    /// Has the broadcasts that the viewer may get.
    pub origin: origin::Consumer,
    /// Has the tracks that the viewer gets in place of those of `origin`.
    pub replay_origin: Option<origin::Consumer>,
    pub listings: Listings,
    pub starts: TrackStarts,
    /// Those of the viewer's worker.
    pub feeds: Feeds,
    pub traffic: Arc<Traffic>,
    pub log: Arc<ViewerLog>,
}

struct Viewer<S: Session> {
    sender: Arc<SessionSender<S>>,
    announcements: Arc<AnnouncementViewer<S>>,
    replay_origin: Option<origin::Consumer>,
    starts: TrackStarts,
    feeds: Feeds,
}

/// Handles the requests of `transport` until it closes. Must precede the session's driver. `is_message_oriented` says
/// whether each write is a message of its own, as on WebSocket.
pub(crate) fn serve_requests<S>(
    filtered_transport: &FilteredTransport<S>,
    draft: Draft,
    is_message_oriented: bool,
    resources: ViewerResources,
) where
    S: Session<SendStream: 'static, RecvStream: 'static>,
{
    let ViewerResources { origin, replay_origin, listings, starts, feeds, traffic, log } = resources;
    let (transport, (order, retractions)) = (filtered_transport.inner.clone(), Default::default());
    let announcements =
        AnnouncementViewer { transport: transport.clone(), draft, origin, listings, retractions }.into();
    let sender = SessionSender { transport, draft, is_message_oriented, traffic, log, order }.into();
    let viewer = Arc::new(Viewer { sender, announcements, replay_origin, starts, feeds });
    filtered_transport.divert_requests(move |request| viewer.clone().handle_request(request));
}

impl<S: Session<SendStream: 'static, RecvStream: 'static>> Viewer<S> {
    async fn handle_request(self: Arc<Self>, mut stream: IncomingRequest<S>) {
        let request = stream.read_message(|input| self.sender.draft.decode_request(input)).await;
        let IncomingRequest { writer, reader, head, .. } = &mut stream;
        let error = match request {
            None => StreamError::Cancel,
            Some((Request::Announcements { prefix }, _)) => {
                let announcements = AnnouncementStream::new(self.announcements.clone(), prefix);
                tokio::select! { _ = announcements.write_announcements(writer) => {} _ = reader.read_chunk(1) => {} }
                StreamError::Cancel
            }
            Some((Request::Probe, _)) => {
                let estimates = write_estimates(&*self.sender.transport, self.sender.draft, writer);
                tokio::select! { _ = estimates => {} _ = reader.read_chunk(1) => {} }
                StreamError::Cancel
            }
            Some((Request::Track { broadcast, name, subscription }, _))
                if !self
                    .admit_request(&broadcast, &name, subscription.map(|(_, preferences)| preferences))
                    .await =>
            {
                StreamError::Unroutable
            }
            Some((Request::Track { broadcast, name, subscription: Some(request) }, length)) => {
                let streams = (&mut *writer, reader, head.split_off(length));
                match Box::pin(self.serve_subscription(broadcast, name, request, streams)).await {
                    Ok(()) if writer.finish().is_ok() => return drop(writer.closed().await),
                    Ok(()) => StreamError::Cancel,
                    Err(error) => StreamError::from(&error),
                }
            }
            Some((request, _)) => {
                stream.pass_to_library();
                if let Request::Track { broadcast, name, .. } = request {
                    let record = self.record_request(&broadcast, &name);
                    Box::pin(self.record_answer(&broadcast, &name, &record)).await;
                }
                return;
            }
        };
        stream.abort_streams(error);
    }

    async fn serve_subscription(
        &self,
        broadcast: PathOwned,
        name: String,
        (id, preferences): (u64, Preferences),
        (writer, reader, input): (&mut S::SendStream, &mut S::RecvStream, Vec<u8>),
    ) -> moq_net::Result<()> {
        let record = self.record_request(&broadcast, &name);
        let serve_track = async {
            let track = self.find_track(&broadcast, &name).await?;
            let _active = self.sender.log.start_subscription(&record);
            let is_live = self.replay_origin.is_none();
            let path = self.build_path(&broadcast, &name).filter(|_| is_live);
            let subscription = Subscription {
                groups: GroupSender::new(self.sender.clone(), id, preferences, record.clone()).into(),
                track,
                live_track: path.map(|path| (path, &self.feeds, &self.starts)),
            };
            subscription.serve_stream(writer, reader, input).await
        };
        // The answer is recorded first, because a refused track ends both at once.
        let mut serve_track = std::pin::pin!(serve_track);
        tokio::select! {
            biased;
            () = Box::pin(self.record_answer(&broadcast, &name, &record)) => serve_track.await,
            result = &mut serve_track => result,
        }
    }

    async fn find_track(&self, broadcast: &Path<'_>, name: &str) -> moq_net::Result<track::Consumer> {
        let origin = self.replay_origin.as_ref().unwrap_or(&self.announcements.origin);
        origin.request_broadcast(broadcast.as_str()).await?.track(name)
    }

    /// Returns the track's path in the mesh, if the viewer's grant covers it.
    fn build_path(&self, broadcast: &Path<'_>, name: &str) -> Option<trackmesh::Path> {
        let origin =
            Some(&self.announcements.origin).filter(|origin| origin.allowed().matches(broadcast.as_str()))?;
        build_track_path(&parse_broadcast_prefix(origin.absolute(broadcast).as_str()).ok()?, name).ok()
    }

    fn record_request(&self, broadcast: &Path<'_>, name: &str) -> Arc<TrackRecord> {
        self.sender.log.record_request(&format!("/{}", self.announcements.origin.absolute(broadcast)), name)
    }

    /// Waits for the answer that the viewer gets, unless `record` has that of an earlier request.
    async fn record_answer(&self, broadcast: &Path<'_>, name: &str, record: &TrackRecord) {
        if !record.awaits_answer() {
            return;
        }
        let query = async { self.find_track(broadcast, name).await?.query().await };
        let result = timeout(ANSWER_TIMEOUT, query).await.unwrap_or(Err(moq_net::Error::Timeout));
        let describe_error = |error| match (error, REWIND_UNAVAILABLE) {
            (moq_net::Error::App(code), moq_net::Error::App(expected)) if code == expected => {
                "rewind_unavailable".into()
            }
            (error, _) => error.to_string(),
        };
        self.sender.log.record_answer(record, result.map(drop).map_err(describe_error));
    }

    /// Returns whether a request for the track `name` may be served, once that has the groups that `preferences` name.
    async fn admit_request(
        &self,
        broadcast: &Path<'_>,
        name: &str,
        preferences: Option<Preferences>,
    ) -> bool {
        let retractions = &self.announcements.retractions;
        let start =
            preferences.and_then(|Preferences { start, max_age, .. }| match (start, max_age.is_zero()) {
                (Some(start), false) => Some((start.group, max_age)),
                (None, true) => Some((NEWEST_GROUP, max_age)),
                _ => None,
            });
        if let Some((group, max_age)) = start
            && retractions.admit_request(broadcast)
            && let Some(path) = self.build_path(broadcast, name)
        {
            self.starts.prepare_start(path, group, max_age).await;
        }
        retractions.admit_request(broadcast)
    }
}
