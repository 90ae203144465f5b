//! The part of a moq-lite viewer's session that depends on that viewer. The MoQ library serves all from one table.
//!
//! The gateway reads the first message of each request. It serves announcements itself, refuses a request that may have
//! crossed a retraction, and passes the others to the library. A subscription first waits for the groups that it names.
//! The library selects a subscription's groups, and `group_stream` sends them.

mod announcements;
mod group_stream;
mod library_session;
mod retractions;
mod shared_listing;
mod subscription;
mod transport;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Path, PathOwned, StreamError, Version, origin, track};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::Instrument;

use self::announcements::AnnouncementStream;
pub(crate) use self::library_session::LibrarySession;
use self::retractions::Retractions;
pub(crate) use self::shared_listing::SharedListings;
use self::subscription::Subscriptions;
pub(crate) use self::transport::FilteredTransport;
use self::transport::{ReplayedStream, RequestStream};
pub(crate) use self::wire::Draft;
use self::wire::Request;
use crate::context::Context;
use crate::egress::{NEWEST_GROUP, StartRequest};
use crate::names::{build_track_path, parse_broadcast_prefix};
use crate::refusal::REWIND_UNAVAILABLE;
use crate::session::Link;
use crate::viewer_log::{TrackRecord, ViewerLog};

/// Exceeds a request that has the longest valid path, even if all of it is percent-encoded.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// That of the MoQ library's control streams, which precede all groups.
const CONTROL_PRIORITY: u8 = u8::MAX;
/// Bounds the search for a subscription's broadcast. After that the MoQ library sends its groups itself.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait for the answer to a request, which is only recorded. The web player gives up after as long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

struct Viewer<S: Session> {
    transport: Arc<S>,
    draft: Draft,
    /// Has the broadcasts that the viewer may get.
    origin: origin::Consumer,
    /// Has the tracks that the viewer gets. It is `origin`, unless the viewer has a replay.
    track_origin: origin::Consumer,
    listings: SharedListings,
    retractions: Retractions,
    subscriptions: Arc<Subscriptions>,
    start_sender: mpsc::UnboundedSender<StartRequest>,
    library_sender: mpsc::UnboundedSender<RequestStream<S>>,
}

/// Handles the requests of `transport` until it closes, if `version` is moq-lite. Must precede the session's driver.
pub(crate) fn filter_requests<S>(
    transport: FilteredTransport<S>,
    version: Version,
    (origin, track_origin): (origin::Consumer, origin::Consumer),
    log: Arc<ViewerLog>,
    context: &Context,
    link: &Link,
) where
    S: Session<SendStream: 'static, RecvStream: 'static>,
{
    let Some(draft) = Draft::from_version(version) else { return };
    let traffic = context.loads[link.worker_index].traffic.clone();
    let subscriptions = Arc::new(Subscriptions::new(draft, link.connection.is_none(), traffic, log));
    let (library_sender, retractions) =
        (transport.divert_requests(subscriptions.clone()), Retractions::default());
    let viewer = Arc::new(Viewer {
        transport: transport.inner,
        draft,
        origin,
        track_origin,
        retractions,
        subscriptions,
        listings: context.listings.clone(),
        start_sender: context.egress.start_sender.clone(),
        library_sender,
    });
    tokio::spawn(viewer.accept_requests().in_current_span());
}

impl<S: Session<SendStream: 'static, RecvStream: 'static>> Viewer<S> {
    async fn accept_requests(self: Arc<Self>) {
        let mut requests = JoinSet::new();
        let accept_streams = async {
            while let Ok((writer, reader)) = self.transport.accept_bi().await {
                while requests.try_join_next().is_some() {}
                requests.spawn(self.clone().handle_request(writer, reader));
            }
        };
        tokio::select! { () = accept_streams => {} () = self.library_sender.closed() => {} }
    }

    async fn handle_request(self: Arc<Self>, mut writer: S::SendStream, mut reader: S::RecvStream) {
        writer.set_priority(CONTROL_PRIORITY);
        let mut head = Vec::new();
        let error = match self.read_request(&mut reader, &mut head).await {
            None => StreamError::Cancel,
            Some((Request::Announcements { prefix }, _)) => {
                self.serve_announcements(prefix, &mut writer, &mut reader).await;
                StreamError::Cancel
            }
            Some((Request::Track { broadcast, name, start, .. }, _))
                if !self.admit_request(&broadcast, &name, start).await =>
            {
                StreamError::Unroutable
            }
            Some((request, length)) => {
                let (mut subscription, mut recorded_request) = (None, None);
                if let Request::Track { broadcast, name, subscription: preferences, .. } = request {
                    let absolute_name = format!("/{}", self.origin.absolute(&broadcast));
                    let record = self.subscriptions.log.record_request(&absolute_name, &name);
                    if let Some((id, preferences)) = preferences
                        && let Ok(track) = self.find_track(&broadcast, &name).await
                    {
                        subscription = Some(self.subscriptions.insert_subscription(
                            id,
                            track,
                            preferences,
                            record.clone(),
                        ));
                    }
                    recorded_request = record.awaits_answer().then_some((broadcast, name, record));
                }
                subscription.iter().for_each(|subscription| subscription.observe_updates(&head[length..]));
                let reader = ReplayedStream { head: head.into(), inner: reader, subscription };
                // Sending fails only if the session has closed.
                drop(self.library_sender.send((writer, reader)));
                if let Some((broadcast, name, record)) = recorded_request {
                    Box::pin(self.record_answer(&broadcast, &name, &record)).await;
                }
                return;
            }
        };
        writer.reset(error.to_code());
        reader.stop(error.to_code());
    }

    /// Appends to `head` until that has a request, and returns it with its length. Returns `None` if the stream ends first.
    async fn read_request(&self, reader: &mut S::RecvStream, head: &mut Vec<u8>) -> Option<(Request, usize)> {
        while head.len() < MAX_REQUEST_BYTES {
            head.extend_from_slice(&reader.read_chunk(MAX_REQUEST_BYTES).await.ok()??);
            let mut unread = &head[..];
            if let Some(request) = self.draft.decode_request(&mut unread) {
                return Some((request, head.len() - unread.len()));
            }
        }
        Some((Request::Other, head.len()))
    }

    /// For a subscription it precedes the library's own search, so it cannot find a later encoder's track than the library does.
    async fn find_track(&self, broadcast: &Path<'_>, name: &str) -> moq_net::Result<track::Consumer> {
        let request = self.track_origin.request_broadcast(broadcast.as_str());
        timeout(RESOLUTION_TIMEOUT, request).await.or(Err(moq_net::Error::Timeout))??.track(name)
    }

    /// Waits for the answer that the library gives the viewer.
    async fn record_answer(&self, broadcast: &Path<'_>, name: &str, record: &TrackRecord) {
        let query = async { self.find_track(broadcast, name).await?.query().await };
        let result = timeout(ANSWER_TIMEOUT, query).await.unwrap_or(Err(moq_net::Error::Timeout));
        let describe_error = |error| match (error, REWIND_UNAVAILABLE) {
            (moq_net::Error::App(code), moq_net::Error::App(expected)) if code == expected => {
                "rewind_unavailable".into()
            }
            (error, _) => error.to_string(),
        };
        self.subscriptions.log.record_answer(record, result.map(drop).map_err(describe_error));
    }

    /// Returns whether the library may serve a request for the track `name`, once that has the groups from `start`.
    async fn admit_request(&self, broadcast: &Path<'_>, name: &str, start: Option<(u64, Duration)>) -> bool {
        if let Some((group, max_age)) =
            start.filter(|(group, max_age)| *group == NEWEST_GROUP || !max_age.is_zero())
            && self.retractions.admit_request(broadcast)
            && self.origin.allowed().matches(broadcast.as_str())
            && let Ok(prefix) = parse_broadcast_prefix(self.origin.absolute(broadcast).as_str())
            && let Ok(path) = build_track_path(&prefix, name)
        {
            let (reply, completion) = oneshot::channel();
            // Sending fails only at shutdown.
            let _ = self.start_sender.send(StartRequest { path, group, max_age, reply });
            let _ = completion.await;
        }
        self.retractions.admit_request(broadcast)
    }

    /// Runs until the client ends the stream.
    async fn serve_announcements(
        self: Arc<Self>,
        prefix: PathOwned,
        writer: &mut S::SendStream,
        reader: &mut S::RecvStream,
    ) {
        tokio::select! {
            _ = AnnouncementStream::new(self, prefix).write_announcements(writer) => {}
            _ = reader.read_chunk(1) => {}
        }
    }
}
