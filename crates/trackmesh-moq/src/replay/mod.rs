//! Serves a session with `?rewind=` from an origin of its own, whose media tracks run that far behind the live ones.
//!
//! They read the live tracks of the shared origin, so the grant and the deny list apply as for any viewer, and replays
//! share their fetches from the mesh.

mod live_edge;
mod search;
mod track;

use std::sync::Arc;
use std::time::Duration;

use moq_net::{Error, broadcast, origin};
use tokio::task::JoinSet;
use tracing::Instrument;

use self::track::{IDLE_TIMEOUT, TrackReplay};
use crate::context::Context;
use crate::names::{build_track_path, parse_broadcast_prefix};
use crate::origin::spawn_origin;

/// Bounds the tracks that one session makes the gateway pace, in one broadcast.
const MAX_TRACKS_PER_BROADCAST: usize = 16;
/// Bounds the broadcasts that one session replays at once.
const MAX_BROADCASTS: usize = 64;

/// Dropping it ends all its tracks.
pub(crate) struct Replay {
    pub origin: origin::Consumer,
    _task: JoinSet<()>,
}

#[derive(Clone)]
struct Source {
    context: Arc<Context>,
    /// Has the live broadcasts that the viewer may get.
    live_origin: origin::Consumer,
    rewind: Duration,
}

impl Replay {
    pub(crate) fn start(
        context: Arc<Context>,
        live_origin: origin::Consumer,
        rewind: Duration,
    ) -> moq_net::Result<Self> {
        let producer = spawn_origin(live_origin.hop(), context.memory.viewer_pool.clone());
        let (origin, requests) = (producer.consume(), producer.dynamic("", origin::Route::default())?);
        let serve_broadcasts = async move {
            let (source, mut broadcasts, _producer) =
                (Source { context, live_origin, rewind }, JoinSet::new(), producer);
            while let Ok(request) = requests.requested_broadcast().await {
                while broadcasts.try_join_next().is_some() {}
                match broadcasts.len() < MAX_BROADCASTS {
                    true => drop(broadcasts.spawn(source.clone().serve_broadcast(request).in_current_span())),
                    false => request.reject(crate::refusal::Refusal::TooManyBroadcasts.to_wire_error()),
                }
            }
        };
        Ok(Self { origin, _task: JoinSet::from_iter([serve_broadcasts.in_current_span()]) })
    }
}

impl Source {
    /// Runs until the broadcast has no viewer or has been retracted, and its tracks have ended.
    async fn serve_broadcast(self, request: origin::Request) {
        let live = self.live_origin.request_broadcast(request.path().as_str()).await;
        let prefix = parse_broadcast_prefix(self.live_origin.absolute(request.path().as_str()).as_str());
        let (live, prefix) = match (live, prefix) {
            (Ok(live), Ok(prefix)) => (live, prefix),
            (live, _) => return request.reject(live.err().unwrap_or(Error::NotFound)),
        };
        let mut info = broadcast::Info::new();
        info.pool = self.context.memory.viewer_pool.clone();
        let producer = info.produce();
        let (mut requests, mut tracks) = (producer.dynamic(), JoinSet::new());
        request.accept(&producer);
        loop {
            let request = tokio::select! {
                Ok(request) = requests.requested_track() => request,
                Some(_) = tracks.join_next() => continue,
                () = tokio::time::sleep(IDLE_TIMEOUT), if tracks.is_empty() => break,
                _ = live.closed() => break,
            };
            match (live.track(request.name()), build_track_path(&prefix, request.name())) {
                _ if tracks.len() >= MAX_TRACKS_PER_BROADCAST => request.reject(
                    crate::refusal::Refusal::TooManyTracks { broadcast: prefix.clone() }.to_wire_error(),
                ),
                (Ok(live), Ok(path)) => {
                    let replay =
                        TrackReplay { context: self.context.clone(), live, path, rewind: self.rewind };
                    tracks.spawn(replay.serve_request(request).in_current_span());
                }
                (live, _) => request.reject(live.err().unwrap_or(Error::NotFound)),
            }
        }
        producer.close();
        tracks.join_all().await;
    }
}
