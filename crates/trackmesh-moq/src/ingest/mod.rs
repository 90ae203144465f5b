//! Copies the broadcasts of one MoQ session into the mesh, on a relay session of its own.

mod catalog;
mod group_queue;
mod track;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use moq_net::{broadcast, origin};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use trackmesh::{ClientOptions, DEFAULT_PRIORITY, Prefix, Publisher, Source};

pub(crate) use self::catalog::MAX_CATALOG_BYTES;
use self::catalog::{COMPRESSED_CATALOG_NAME, JSON_CATALOG_NAMES};
use crate::names::{build_track_path, parse_broadcast_prefix};
use crate::refusal::Refusal;

/// Live broadcasts of one session. An encoder has one for each camera.
pub(crate) const MAX_BROADCASTS: usize = 1024;
/// Live tracks of one broadcast. A hang catalog has at most 64 renditions.
pub(crate) const MAX_TRACKS: usize = 256;
/// After the MoQ session has closed, bounds the copying of its last groups, and then their delivery.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Ingest {
    origin: origin::Producer,
    relays: Vec<String>,
    client_options: ClientOptions,
    extra_track_names: Vec<String>,
    /// Connected at the first announcement, so a viewer costs the relay no session.
    publisher: Option<Publisher>,
    /// The broadcast that each announced name last resolved to. An update with another first hop replaces it.
    announced: HashMap<String, broadcast::Consumer>,
    broadcasts: JoinSet<Result<(), Refusal>>,
}

impl Ingest {
    pub(crate) fn new(
        origin: origin::Producer,
        relays: Vec<String>,
        client_options: ClientOptions,
        extra_track_names: Vec<String>,
    ) -> Self {
        Self {
            origin,
            relays,
            client_options,
            extra_track_names,
            publisher: None,
            announced: HashMap::new(),
            broadcasts: JoinSet::new(),
        }
    }

    /// Starts a copy of each broadcast that the client announces. Cancelling it leaves them running.
    pub(crate) async fn copy_broadcasts(&mut self) -> Result<Infallible, Refusal> {
        let mut announcements = self.origin.consume().with_hidden(true).announced();
        loop {
            tokio::select! {
                Some(update) = announcements.next() => {
                    if update.kind.is_active() {
                        self.start_broadcast(update.prefix.as_str()).await?;
                    } else {
                        self.announced.remove(update.prefix.as_str());
                    }
                }
                Some(result) = self.broadcasts.join_next() => result.expect("ingest does not panic")?,
            }
        }
    }

    async fn start_broadcast(&mut self, name: &str) -> Result<(), Refusal> {
        let prefix = parse_broadcast_prefix(name)?;
        if self.broadcasts.len() >= MAX_BROADCASTS {
            return Err(Refusal::TooManyBroadcasts);
        }
        let publisher = match &self.publisher {
            Some(publisher) => publisher,
            None => {
                self.publisher.insert(Publisher::connect(&self.relays, self.client_options.clone()).await?)
            }
        };
        // The request fails only if the client has already retracted the announcement.
        if let Ok(broadcast) = self.origin.consume().request_broadcast(name).await
            && self
                .announced
                .insert(name.into(), broadcast.clone())
                .is_none_or(|old_broadcast| !old_broadcast.is_clone(&broadcast))
        {
            self.broadcasts.spawn(copy_broadcast(
                broadcast,
                prefix,
                publisher.clone(),
                publisher.create_source(self.client_options.source_priority.unwrap_or(DEFAULT_PRIORITY)),
                self.extra_track_names.clone(),
            ));
        }
        Ok(())
    }

    /// Delivers what the closed MoQ session had sent, and ends its tracks.
    pub(crate) async fn finish_broadcasts(self) {
        let Some(publisher) = self.publisher else { return };
        // A timeout aborts the remaining tracks. A refusal no longer has a session to close.
        let _ = timeout(DRAIN_TIMEOUT, self.broadcasts.join_all()).await;
        // The relay may wait one retention for an absent neighbour.
        if timeout(DRAIN_TIMEOUT + self.client_options.timers.retention, publisher.finish()).await
            != Ok(Ok(()))
        {
            tracing::warn!("the relay did not confirm the client's last frames");
        }
    }
}

/// Copies the catalogs, the tracks in `names` and every track that a catalog names, until all have ended.
/// They alone belong to `source`, so the broadcast is ranked, and stalls, apart from the session's others.
async fn copy_broadcast(
    broadcast: broadcast::Consumer,
    prefix: Prefix,
    publisher: Publisher,
    source: Source,
    mut names: Vec<String>,
) -> Result<(), Refusal> {
    names.extend(JSON_CATALOG_NAMES.into_iter().chain([COMPRESSED_CATALOG_NAME]).map(String::from));
    let (name_sender, mut name_receiver) = mpsc::channel(1);
    let (mut live_names, mut tracks) = (HashSet::new(), JoinSet::new());
    loop {
        for name in names.drain(..).filter(|name| live_names.insert(name.clone())) {
            if tracks.len() >= MAX_TRACKS {
                return Err(Refusal::TooManyTracks { broadcast: prefix });
            }
            let path = build_track_path(&prefix, &name)?;
            let Ok(track) = broadcast.track(&name) else { continue };
            let copy = track::copy_track(track, path, publisher.clone(), source, name_sender.clone());
            tracks.spawn(async { copy.await.map(|()| name) });
        }
        tokio::select! {
            biased;
            Some(new_names) = name_receiver.recv() => names = new_names,
            result = tracks.join_next() => {
                let Some(result) = result else { return Ok(()) };
                live_names.remove(&result.expect("ingest does not panic")?);
            }
        }
    }
}
