//! Serves one announcement stream. A viewer gets a broadcast's next announcement only once it has the retraction.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Hop, PathOwned, Pattern, announce, origin};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{CONTROL_PRIORITY, Viewer};

/// No client has a broadcast below it, so the answer is short.
const ROUND_TRIP_PREFIX: &str = "trackmesh-probe";
/// Exceeds the longest break that a session survives.
const ROUND_TRIP_TIMEOUT: Duration = Duration::from_secs(60);
/// Streams are independent, so the retraction and the requests that cross it may be this much slower than the round trip.
const REORDER_MARGIN: Duration = Duration::from_millis(100);

/// Its keys are the suffixes of broadcast names, after `prefix`.
pub(super) struct AnnouncementStream<S: Session> {
    viewer: Arc<Viewer<S>>,
    prefix: PathOwned,
    /// The announcements that the client has, each with its number on this stream.
    ids: HashMap<PathOwned, u64>,
    next_id: u64,
    /// The retractions that the client has yet to confirm, each with the route that is to follow it.
    deferred_routes: HashMap<PathOwned, Option<origin::Route>>,
    /// Each task returns a key of `deferred_routes`.
    confirmations: JoinSet<PathOwned>,
}

impl<S: Session<SendStream: 'static, RecvStream: 'static>> AnnouncementStream<S> {
    pub(super) fn new(viewer: Arc<Viewer<S>>, prefix: PathOwned) -> Self {
        let (ids, next_id, deferred_routes, confirmations) = Default::default();
        Self { viewer, prefix, ids, next_id, deferred_routes, confirmations }
    }

    /// Runs until the stream fails.
    pub(super) async fn write_announcements(
        mut self,
        writer: &mut S::SendStream,
    ) -> Result<Infallible, <S::SendStream as SendStream>::Error> {
        // A prefix outside the grant has no broadcasts. A closed stream would be fatal to the client.
        let origin = self.viewer.origin.scope(&self.prefix, &Pattern::all().into());
        let mut updates = origin.ok().map(|origin| origin.announced());
        let mut message = self.encode_current_broadcasts(updates.as_mut());
        loop {
            writer.write_all(&std::mem::take(&mut message)).await?;
            message = tokio::select! {
                Some(update) = async { updates.as_mut()?.next().await } => match update.kind.is_active() {
                    true => self.announce_route(update.prefix, update.route),
                    false => self.retract_route(update.prefix),
                },
                Some(Ok(suffix)) = self.confirmations.join_next() => match self.deferred_routes.remove(&suffix) {
                    Some(Some(route)) => self.announce_route(suffix, route),
                    _ => continue,
                },
                else => std::future::pending().await,
            };
        }
    }

    fn encode_current_broadcasts(&mut self, mut updates: Option<&mut announce::Consumer>) -> Vec<u8> {
        let mut routes = BTreeMap::new();
        while let Some(update) = updates.as_mut().and_then(|updates| updates.try_next()) {
            match update.kind.is_active() {
                true => routes.insert(update.prefix, update.route),
                false => routes.remove(&update.prefix),
            };
        }
        let draft = self.viewer.draft;
        let mut messages = draft.encode_header(self.viewer.origin.hop(), routes.keys());
        for (suffix, route) in routes {
            let message = self.announce_route(suffix, route);
            messages.extend(message.into_iter().filter(|_| !draft.has_initial_list()));
        }
        messages
    }

    /// Returns the message to send, which may be empty.
    fn announce_route(&mut self, suffix: PathOwned, route: origin::Route) -> Vec<u8> {
        if let Some(deferred_route) = self.deferred_routes.get_mut(&suffix) {
            *deferred_route = Some(route);
            return Vec::new();
        }
        let Viewer { draft, origin, .. } = &*self.viewer;
        let previous_id = self.ids.get(&suffix).copied();
        // All gateways share the last hop. An earlier one only tells this announcement from the last, as the deferral does.
        let first_hop = route.hops.as_slice().last().copied().unwrap_or(Hop::UNKNOWN);
        let message = draft.encode_announcement(&suffix, previous_id, route.cost, [first_hop, origin.hop()]);
        if previous_id.is_none() {
            self.ids.insert(suffix, self.next_id);
            self.next_id += 1;
        }
        message
    }

    /// Returns the message to send, which may be empty.
    fn retract_route(&mut self, suffix: PathOwned) -> Vec<u8> {
        self.deferred_routes.get_mut(&suffix).map(Option::take);
        let Some(id) = self.ids.remove(&suffix) else { return Vec::new() };
        let message = self.viewer.draft.encode_retraction(&suffix, id);
        if let Some(retraction) = self.viewer.retractions.record_retraction(&self.prefix.join(&suffix)) {
            self.deferred_routes.insert(suffix.clone(), None);
            let viewer = self.viewer.clone();
            self.confirmations.spawn(async move {
                let _ = timeout(ROUND_TRIP_TIMEOUT, wait_for_round_trip(&viewer)).await;
                sleep(REORDER_MARGIN).await;
                drop(retraction);
                suffix
            });
        }
        message
    }
}

/// MoQ acknowledges no retraction, so this makes a request and withdraws it. Any answer shows that the client has read it.
async fn wait_for_round_trip<S: Session>(viewer: &Viewer<S>) -> Option<()> {
    let (mut writer, mut reader) = viewer.transport.open_bi().await.ok()?;
    writer.set_priority(CONTROL_PRIORITY);
    writer.write_all(&viewer.draft.encode_announcement_request(ROUND_TRIP_PREFIX)).await.ok()?;
    writer.finish().ok()?;
    reader.read_chunk(1).await.ok().map(drop)
}
