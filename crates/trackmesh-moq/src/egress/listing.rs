//! What the mesh has of a broadcast that an encoder announces.

use std::collections::HashMap;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use trackmesh::{ClientOptions, Error, ListingEvent, Prefix, PrefixSet, Watcher};
use trackmesh_service::log_limited;

use super::broadcast::{Broadcast, BroadcastListing, SourceChange};
use crate::names::get_broadcast_prefix;

/// Bounds the time by which a listing delays the encoder's tracks.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct ListingRequest {
    pub prefix: Prefix,
    /// That of the encoder.
    pub source_id: u64,
    pub reply: oneshot::Sender<BroadcastListing>,
}

/// Lists broadcasts that the gateway does not follow. Requests that wait together share a relay session, which presents `get_token()`.
pub(crate) async fn serve_listings(
    relays: Vec<String>,
    mut options: ClientOptions,
    get_token: impl Fn() -> Option<String>,
    mut requests: mpsc::UnboundedReceiver<ListingRequest>,
) {
    while let Some(request) = requests.recv().await {
        options.token = get_token();
        let (first_prefix, mut pending_requests) = (request.prefix.clone(), vec![request]);
        let answer_requests = async {
            let watcher = Watcher::connect(&relays, options.clone()).await?;
            answer_requests(watcher, &mut pending_requests, &mut requests).await
        };
        if !matches!(timeout(LISTING_TIMEOUT, answer_requests).await, Ok(Ok(()))) {
            // The others would each wait as long. A dropped request counts as an empty listing.
            while requests.try_recv().is_ok() {}
            log_limited!(
                warn,
                1,
                broadcast = first_prefix.as_str(),
                "could not list a broadcast, so its encoder ranks as a new one"
            );
        }
    }
}

/// Returns once no request is pending.
async fn answer_requests(
    mut watcher: Watcher,
    pending_requests: &mut Vec<ListingRequest>,
    requests: &mut mpsc::UnboundedReceiver<ListingRequest>,
) -> Result<(), Error> {
    let (mut interest, mut listed_prefixes) = (PrefixSet::default(), PrefixSet::default());
    let mut broadcasts = HashMap::<Prefix, Broadcast>::new();
    watcher.enable_source_events();
    while !pending_requests.is_empty() {
        if !pending_requests.iter().all(|request| interest.covers(&request.prefix)) {
            interest = interest
                .iter()
                .chain(pending_requests.iter().map(|request| &request.prefix))
                .cloned()
                .collect();
            watcher.set_interest(interest.clone());
        }
        loop {
            match watcher.receive_event().await? {
                ListingEvent::SourceChanged {
                    track, source, is_continuous, previous_state, state, ..
                } => {
                    let broadcast = broadcasts.entry(get_broadcast_prefix(&track)).or_default();
                    broadcast.update_source(&SourceChange {
                        track,
                        source,
                        is_continuous,
                        previous_state,
                        state,
                    })
                }
                ListingEvent::Synced { prefix, .. } => {
                    listed_prefixes.insert(prefix);
                    break;
                }
                _ => {}
            }
        }
        pending_requests.extend(std::iter::from_fn(|| requests.try_recv().ok()));
        for request in pending_requests.extract_if(.., |request| listed_prefixes.covers(&request.prefix)) {
            let listing =
                broadcasts.get(&request.prefix).map(|broadcast| broadcast.build_listing(request.source_id));
            // Sending fails only if the copy has ended.
            let _ = request.reply.send(listing.unwrap_or_default());
        }
    }
    tokio::spawn(watcher.close());
    Ok(())
}
