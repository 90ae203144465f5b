//! One MoQ announcement, which passes its viewers' requests on.

use std::time::Duration;

use moq_net::{Error, Hop, broadcast, origin, track};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use trackmesh::{Path, Prefix};

use crate::limits::MAX_TRACKS;
use crate::names::{build_track_path, get_broadcast_name, parse_broadcast_prefix};

/// How long a viewer has to request a track from a broadcast that was created for it.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// A viewer's request for the mesh track at `path`.
pub(super) struct TrackRequest {
    pub path: Path,
    pub request: track::Request,
    /// The announcement through which the request came.
    pub broadcast: broadcast::Consumer,
}

/// Dropping it retracts the broadcast. Tracks that viewers already have continue.
pub(super) struct Announcement {
    producer: broadcast::Producer,
    prefix: Prefix,
    /// `None` while the broadcast is withdrawn.
    route: Option<origin::Route>,
    request_sender: mpsc::Sender<TrackRequest>,
    descendants_task: Option<AbortHandle>,
}

impl Announcement {
    pub(super) fn create(
        origin: &origin::Producer,
        prefix: Prefix,
        request_sender: mpsc::Sender<TrackRequest>,
    ) -> Option<Self> {
        let producer = origin.create_broadcast(get_broadcast_name(&prefix)).ok()?;
        tokio::spawn(forward_requests(producer.dynamic(), prefix.clone(), request_sender.clone()));
        Some(Self { producer, prefix, route: None, request_sender, descendants_task: None })
    }

    pub(super) fn is_announced(&self) -> bool {
        self.route.is_some()
    }

    pub(super) fn announce_route(&mut self, hops: Vec<Hop>) {
        let route = hops.try_into().ok().map(|hops| origin::Route::default().with_hops(hops));
        self.route = route.filter(|route| self.producer.announce(route.clone()).is_ok());
    }

    /// Retracts the broadcast. The next route serves the same running tracks.
    pub(super) fn withdraw_route(&mut self) {
        self.descendants_task.take().iter().for_each(AbortHandle::abort);
        self.producer.unannounce();
        self.route = None;
    }

    /// Starts or stops accepting requests for names below this one, which an IETF announcement covers.
    pub(super) fn serve_descendants(&mut self, origin: &origin::Producer, is_enabled: bool) {
        if !is_enabled {
            self.descendants_task.take().iter().for_each(AbortHandle::abort);
        } else if let (None, Some(route)) = (&self.descendants_task, &self.route) {
            // The cost leaves requests for this name itself to `producer`.
            let requests = origin.dynamic(get_broadcast_name(&self.prefix), route.clone().with_cost(1));
            let task =
                requests.map(|requests| forward_descendant_requests(requests, self.request_sender.clone()));
            self.descendants_task = task.ok().map(|task| tokio::spawn(task).abort_handle());
        }
    }
}

impl Drop for Announcement {
    fn drop(&mut self) {
        self.descendants_task.iter().for_each(AbortHandle::abort);
        self.producer.close();
    }
}

async fn forward_requests(
    mut requests: broadcast::Dynamic,
    prefix: Prefix,
    request_sender: mpsc::Sender<TrackRequest>,
) {
    while let Ok(request) = requests.requested_track().await {
        match build_track_path(&prefix, request.name()) {
            // Sending fails only at shutdown, and dropping the request rejects it.
            Ok(path) => {
                drop(request_sender.send(TrackRequest { path, request, broadcast: requests.consume() }).await)
            }
            Err(_) => request.reject(moq_net::Error::NotFound),
        }
    }
}

async fn forward_descendant_requests(requests: origin::Dynamic, request_sender: mpsc::Sender<TrackRequest>) {
    let mut broadcasts = JoinSet::new();
    while let Ok(request) = requests.requested_broadcast().await {
        while broadcasts.try_join_next().is_some() {}
        let Some(prefix) =
            parse_broadcast_prefix(request.path().as_str()).ok().filter(|_| broadcasts.len() < MAX_TRACKS)
        else {
            request.reject(Error::NotFound);
            continue;
        };
        let producer = broadcast::Info::new().produce();
        let forwarding = forward_requests(producer.dynamic(), prefix, request_sender.clone());
        request.accept(&producer);
        broadcasts.spawn(async move {
            let wait_until_unused = async {
                tokio::time::sleep(FIRST_REQUEST_TIMEOUT).await;
                producer.demand().unused().await
            };
            tokio::select! { () = forwarding => {} _ = wait_until_unused => {} }
        });
    }
}
