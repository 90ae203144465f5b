//! What the mesh has of a broadcast that an encoder announces.

use std::time::Duration;

use tokio::time::timeout;
use trackmesh::{ClientOptions, Error, ListingEvent, Prefix, PrefixSet, Source, Watcher};
use trackmesh_service::log_limited;

use super::broadcast::{Broadcast, SourceChange};
use crate::names::get_broadcast_prefix;

/// Bounds the time by which a listing delays the encoder's tracks.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct BroadcastListing {
    /// That of the encoder's latest session or run.
    pub earlier_source: Option<Source>,
    /// The tracks of all sources that viewers may have requested by name. The encoder's catalog names its continuous ones.
    pub track_names: Vec<String>,
}

/// Lists the broadcast at `prefix` on a relay session of its own, for a gateway that does not follow it.
pub(crate) async fn fetch_listing(
    relays: &[String],
    options: ClientOptions,
    prefix: &Prefix,
    source_id: u64,
) -> BroadcastListing {
    let mut broadcast = Broadcast::default();
    let read_events = async {
        let mut watcher = Watcher::connect(relays, options).await?;
        watcher.enable_source_events();
        watcher.set_interest(PrefixSet::from_iter([prefix.clone()]));
        loop {
            match watcher.receive_event().await? {
                ListingEvent::SourceChanged {
                    track, source, is_continuous, previous_state, state, ..
                } if get_broadcast_prefix(&track) == *prefix => broadcast.update_source(&SourceChange {
                    track,
                    source,
                    is_continuous,
                    previous_state,
                    state,
                }),
                ListingEvent::Synced { .. } => return Ok::<_, Error>(tokio::spawn(watcher.close())),
                _ => {}
            }
        }
    };
    if !matches!(timeout(LISTING_TIMEOUT, read_events).await, Ok(Ok(_))) {
        log_limited!(
            warn,
            1,
            broadcast = prefix.as_str(),
            "could not list a broadcast, so its encoder ranks as a new one"
        );
    }
    broadcast.build_listing(source_id)
}
