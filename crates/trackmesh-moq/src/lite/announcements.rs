//! Serves one announcement stream. A viewer gets a broadcast's next announcement only once it has the retraction.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Hop, PathOwned, Pattern, origin};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::retractions::Retractions;
use super::wire::Draft;
use crate::listings::{Change, Entry, Format, Listings, Snapshot};
use crate::transport::CONTROL_PRIORITY;

/// No client has a broadcast below it, so the answer is short.
const ROUND_TRIP_PREFIX: &str = "trackmesh-probe";
/// Exceeds the longest break that a session survives.
const ROUND_TRIP_TIMEOUT: Duration = Duration::from_secs(60);
/// Streams are independent, so the retraction and the requests that cross it may be this much slower than the round trip.
const REORDER_MARGIN: Duration = Duration::from_millis(100);

/// What the announcement streams of one session share.
pub(super) struct AnnouncementViewer<S> {
    pub transport: Arc<S>,
    pub draft: Draft,
    /// Has the broadcasts that the viewer may get.
    pub origin: origin::Consumer,
    pub listings: Listings,
    pub retractions: Retractions,
}

pub(super) struct AnnouncementStream<S: Session> {
    viewer: Arc<AnnouncementViewer<S>>,
    prefix: PathOwned,
    /// The serials of the stream's first announcements, whose numbers on this stream are their indexes.
    initial_serials: Arc<[u64]>,
    /// The number on this stream of each later announcement that the client has, by serial.
    later_ids: HashMap<u64, u64>,
    next_id: u64,
    /// The retractions that the client has yet to confirm, each with the announcement that is to follow it. The keys are
    /// the suffixes of broadcast names, after `prefix`.
    deferred_entries: HashMap<PathOwned, Option<Entry>>,
    /// Each task returns a key of `deferred_entries`.
    confirmations: JoinSet<PathOwned>,
}

impl<S: Session<SendStream: 'static, RecvStream: 'static>> AnnouncementStream<S> {
    pub(super) fn new(viewer: Arc<AnnouncementViewer<S>>, prefix: PathOwned) -> Self {
        let (initial_serials, later_ids, next_id, deferred_entries, confirmations) = Default::default();
        Self { viewer, prefix, initial_serials, later_ids, next_id, deferred_entries, confirmations }
    }

    /// Runs until the stream fails, or the client is too far behind.
    pub(super) async fn write_announcements(mut self, writer: &mut S::SendStream) -> Option<Infallible> {
        let (draft, origin) = (self.viewer.draft, &self.viewer.origin);
        // A prefix outside the grant has no broadcasts. A closed stream would be fatal to the client.
        let Ok(origin) = origin.scope(&self.prefix, &Pattern::all().into()) else {
            writer.write_all(&draft.encode_header(origin.hop(), std::iter::empty())).await.ok()?;
            return std::future::pending().await;
        };
        let listing = self.viewer.listings.open_listing(&origin, false);
        let mut changes = listing.watch_changes();
        let Snapshot { messages, serials, mut change_index } =
            listing.get_snapshot(Format::Lite(draft.get_number()), |entries| {
                let mut messages =
                    draft.encode_header(origin.hop(), entries.iter().map(|entry| &entry.suffix));
                for entry in entries.iter().filter(|_| !draft.has_initial_list()) {
                    messages.extend(draft.encode_announcement(
                        &entry.suffix,
                        None,
                        [get_last_hop(entry), origin.hop()],
                    ));
                }
                messages
            });
        (self.next_id, self.initial_serials) = (serials.len() as u64, serials);
        if !messages.is_empty() {
            writer.write_chunk(messages).await.ok()?;
        }
        loop {
            let change = listing.get_change(change_index).ok()?;
            change_index += u64::from(change.is_some());
            let message = match change {
                Some(Change::Announcement(entry)) => self.announce_entry(entry),
                Some(Change::Retraction(entry)) => self.retract_entry(entry),
                None => tokio::select! {
                    Ok(()) = changes.changed() => continue,
                    Some(Ok(suffix)) = self.confirmations.join_next() => match self.deferred_entries.remove(&suffix) {
                        Some(Some(entry)) => self.announce_entry(entry),
                        _ => continue,
                    },
                },
            };
            writer.write_all(&message).await.ok()?;
        }
    }

    /// Returns the number on this stream of announcement `serial`, if the client has had it.
    fn find_id(&self, serial: u64) -> Option<u64> {
        let initial_id = self.initial_serials.binary_search(&serial).ok().map(|index| index as u64);
        initial_id.or_else(|| self.later_ids.get(&serial).copied())
    }

    /// Returns the message to send, which may be empty.
    fn announce_entry(&mut self, entry: Entry) -> Vec<u8> {
        if let Some(deferred_entry) = self.deferred_entries.get_mut(&entry.suffix) {
            *deferred_entry = Some(entry);
            return Vec::new();
        }
        let previous_id = self.find_id(entry.serial);
        if previous_id.is_none() {
            self.later_ids.insert(entry.serial, self.next_id);
            self.next_id += 1;
        }
        let AnnouncementViewer { draft, origin, .. } = &*self.viewer;
        draft.encode_announcement(&entry.suffix, previous_id, [get_last_hop(&entry), origin.hop()])
    }

    /// Returns the message to send, which may be empty.
    fn retract_entry(&mut self, Entry { serial, suffix, .. }: Entry) -> Vec<u8> {
        self.deferred_entries.get_mut(&suffix).map(Option::take);
        let Some(id) = self.find_id(serial) else { return Vec::new() };
        self.later_ids.remove(&serial);
        let message = self.viewer.draft.encode_retraction(&suffix, id);
        if let Some(retraction) = self.viewer.retractions.record_retraction(&self.prefix.join(&suffix)) {
            self.deferred_entries.insert(suffix.clone(), None);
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

/// The confirmation of a retraction makes the earlier hops unnecessary.
fn get_last_hop(entry: &Entry) -> Hop {
    entry.hops.last().copied().unwrap_or(Hop::UNKNOWN)
}

/// MoQ acknowledges no retraction, so this makes a request and withdraws it. Any answer shows that the client has read it.
async fn wait_for_round_trip<S: Session>(viewer: &AnnouncementViewer<S>) -> Option<()> {
    let (mut writer, mut reader) = viewer.transport.open_bi().await.ok()?;
    writer.set_priority(CONTROL_PRIORITY);
    writer.write_all(&viewer.draft.encode_announcement_request(ROUND_TRIP_PREFIX)).await.ok()?;
    writer.finish().ok()?;
    reader.read_chunk(1).await.ok().map(drop)
}
