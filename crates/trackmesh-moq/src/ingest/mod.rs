//! Copies the broadcasts of one MoQ session into the mesh, on a relay session of its own.

mod broadcast;
mod broadcast_state;
mod catalog;
mod durations;
mod group_queue;
mod mesh_track;
mod recreation;
mod source_ids;
mod track;
mod track_start;

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use moq_net::{Version, broadcast::Consumer, origin};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use trackmesh::{ClientOptions, Prefix, Publisher, Source};
use trackmesh_auth::parse_unverified_permissions;
use trackmesh_service::log_limited;

use self::broadcast_state::BroadcastCopy;
use self::durations::{CACHE_DURATION, DRAIN_TIMEOUT, RECONNECTION_TIMEOUT};
use self::source_ids::SourceIds;
use self::track_start::compute_overlap_duration;
use crate::access::Access;
use crate::context::Context;
use crate::egress::{BroadcastListing, ListingRequest, serve_listings};
use crate::ids::derive_hop;
use crate::limits::MAX_BROADCASTS;
use crate::memory::MeteredPublisher;
use crate::names::{get_broadcast_name, parse_broadcast_prefix};
use crate::origin::{resolve_again, spawn_origin};
use crate::refusal::{Refusal, truncate_text};
use crate::token_limiter::connect_limited_publisher;

pub(crate) struct Ingest {
    /// Receives the client's announcements.
    pub origin: origin::Producer,
    context: Arc<Context>,
    client_options: ClientOptions,
    /// Whether the client publishes with its own token, and not with the gateway's.
    is_authenticated: bool,
    has_session_limit: bool,
    token_renewal: JoinSet<()>,
    source_priority: u8,
    source_ids: SourceIds,
    /// Connected at the first announcement, so a viewer costs the relay no session.
    publisher: Option<Arc<MeteredPublisher>>,
    /// By whether the listings need the client's token.
    listing_senders: HashMap<bool, mpsc::UnboundedSender<ListingRequest>>,
    /// For the relay sessions of `publisher` and of the listings.
    descriptor_permits: Vec<OwnedSemaphorePermit>,
    /// The broadcast that each announced name last resolved to. An update with another first hop replaces it.
    announced: BTreeMap<String, RunningCopy>,
    /// The copies that are delivering the last groups of a retracted name.
    retracted: HashMap<String, RunningCopy>,
    /// The keys of `announced` whose copies have not ended.
    names: watch::Sender<Vec<String>>,
    broadcasts: JoinSet<Result<(), Refusal>>,
    reconnection_deadline: watch::Sender<Option<Instant>>,
}

struct RunningCopy {
    broadcast: Consumer,
    /// Aborts the copy. It is closed once the copy has ended.
    abort_sender: oneshot::Sender<()>,
}

impl Ingest {
    pub(crate) fn new(context: Arc<Context>, access: &Access) -> Self {
        let mut client_options = context.config.client_options.clone();
        client_options.token = access.token.clone();
        (client_options.limits.cache_bytes, client_options.timers.cache_duration) =
            (context.memory.get_publisher_bytes() as usize, CACHE_DURATION);
        let (origin, source_priority) = (
            spawn_origin(context.egress.origin.hop(), context.memory.encoder_pool.clone()),
            access.source_priority,
        );
        let (source_ids, publisher, announced, retracted, names, broadcasts) = Default::default();
        Self {
            origin,
            context,
            client_options,
            is_authenticated: access.is_authenticated,
            has_session_limit: access.token_permit.is_some(),
            token_renewal: JoinSet::new(),
            source_priority,
            source_ids,
            publisher,
            listing_senders: HashMap::new(),
            descriptor_permits: Vec::new(),
            announced,
            retracted,
            names,
            broadcasts,
            reconnection_deadline: watch::Sender::new(None),
        }
    }

    /// Returns the names that the client announces.
    pub(crate) fn watch_broadcasts(&self) -> watch::Receiver<Vec<String>> {
        self.names.subscribe()
    }

    /// Starts a copy of each broadcast that the client announces. Cancelling it leaves them running.
    pub(crate) async fn copy_broadcasts(&mut self, version: Version) -> Result<Infallible, Refusal> {
        let mut announcements = self.origin.consume().with_hidden(true).announced();
        loop {
            tokio::select! {
                Some(update) = announcements.next() => {
                    if update.kind.is_active() {
                        self.start_broadcast(update.prefix.as_str(), update.route, version).await?;
                    } else {
                        self.retracted.retain(|_, copy| !copy.abort_sender.is_closed());
                        self.retracted.extend(self.announced.remove_entry(update.prefix.as_str()));
                        self.source_ids.record_retraction(update.prefix.as_str(), version);
                    }
                }
                Some(result) = self.broadcasts.join_next() => result.expect("ingest does not panic")?,
            }
            let copies = self.announced.iter().filter(|(_, copy)| !copy.abort_sender.is_closed());
            self.names.send_replace(copies.map(|(name, _)| name.clone()).collect());
        }
    }

    async fn start_broadcast(
        &mut self,
        name: &str,
        route: origin::Route,
        version: Version,
    ) -> Result<(), Refusal> {
        let prefix = parse_broadcast_prefix(name)?;
        if get_broadcast_name(&prefix) != name {
            return Err(Refusal::UnnormalizedName(truncate_text(name)));
        } else if self.broadcasts.len() >= MAX_BROADCASTS {
            return Err(Refusal::TooManyBroadcasts);
        }
        // The request fails only if the client has already retracted the announcement.
        let Ok(mut broadcast) = self.origin.consume().request_broadcast(name).await else { return Ok(()) };
        // The MoQ library takes an announcement that directly follows a retraction for a change of route.
        if let Some(old_copy) = self.retracted.remove(name).filter(|copy| copy.broadcast.is_clone(&broadcast))
        {
            // Sending fails only if the copy has ended.
            let _ = old_copy.abort_sender.send(());
            let Ok(new_broadcast) = resolve_again(&self.origin, name).await else { return Ok(()) };
            broadcast = new_broadcast;
        }
        match self.announced.get(name) {
            Some(old_copy) if old_copy.broadcast.is_clone(&broadcast) => return Ok(()),
            Some(_) => self.source_ids.record_retraction(name, version),
            None => {}
        }
        let (abort_sender, abort_signal) = oneshot::channel();
        self.announced.insert(name.into(), RunningCopy { broadcast: broadcast.clone(), abort_sender });
        // The MoQ library stamps an anonymous route with a hop that lasts for one session.
        let first_hop = route.hops.iter().next().copied().filter(|_| !route.is_anonymous());
        let (source_id, may_continue) = self.source_ids.choose_id(name, first_hop, self.source_priority);
        let listing = self.request_listing(prefix.clone(), source_id, may_continue)?;
        let publisher = self.connect_publisher().await?;
        let mut copy = BroadcastCopy {
            origin: self.origin.consume(),
            broadcast,
            version,
            overlap_duration: None,
            prefix,
            source: Source { id: source_id, ..publisher.create_source(self.source_priority) },
            publisher,
            policy: self.context.policy.subscribe(),
            phase: self.context.phase.subscribe(),
            extra_track_names: self.context.config.extra_track_names.clone(),
            foreign_track_names: Vec::new(),
            denied_names: Default::default(),
            lifted_denials: self.context.egress.lifted_denials.clone(),
            named_tracks: watch::Sender::default(),
            reconnection_deadline: self.reconnection_deadline.subscribe(),
        };
        let context = self.context.clone();
        let copy_tracks = async move {
            let BroadcastListing {
                earlier_source,
                stall_duration,
                source_ids,
                track_names,
                mut foreign_track_names,
            } = listing.await.unwrap_or_default();
            // The client has this broadcast from another gateway of the mesh, as during a drain.
            let mut source_hops = source_ids.into_iter().filter_map(|id| derive_hop(id, &copy.prefix));
            if source_hops.any(|hop| route.hops.as_slice().contains(&hop)) {
                return Ok(());
            }
            // An encoder that moves outranks its earlier session, and keeps its rank among the other encoders.
            if let Some(Source { id, start_time, .. }) = earlier_source.filter(|_| may_continue) {
                (copy.source.id, copy.source.start_time) = (id, start_time.saturating_add(1));
                copy.overlap_duration = Some(compute_overlap_duration(stall_duration));
            }
            foreign_track_names.retain(|name| !copy.extra_track_names.contains(name));
            copy.foreign_track_names = foreign_track_names;
            let requested_names =
                context.egress.register_encoder(copy.prefix.clone(), copy.source.id, track_names);
            Arc::new(copy).copy_tracks(requested_names).await
        };
        self.broadcasts.spawn(async move {
            tokio::select! {
                biased;
                Ok(()) = abort_signal => Ok(()),
                result = copy_tracks => result,
            }
        });
        Ok(())
    }

    /// Outside `--prefix` that needs a relay session, and a token that may view the broadcast.
    fn request_listing(
        &mut self,
        prefix: Prefix,
        source_id: u64,
        may_continue: bool,
    ) -> Result<oneshot::Receiver<BroadcastListing>, Refusal> {
        let may_list = |token: Option<String>| {
            let permissions = token.as_deref().and_then(parse_unverified_permissions);
            permissions.is_none_or(|permissions| permissions.subscribe.covers(&prefix))
        };
        let uses_client_token = !may_list(self.context.get_usable_token());
        let needs_session = may_continue
            && !self.context.config.prefixes.covers(&prefix)
            && (!uses_client_token || self.is_authenticated && may_list(self.client_options.token.clone()));
        let (reply, listing) = oneshot::channel();
        let request = ListingRequest { prefix, source_id, reply };
        if !needs_session {
            self.context.egress.request_listing(request);
            return Ok(listing);
        } else if !self.listing_senders.contains_key(&uses_client_token) {
            self.acquire_descriptors()?;
        }
        let sender = self.listing_senders.entry(uses_client_token).or_insert_with(|| {
            let (context, (sender, requests)) = (self.context.clone(), mpsc::unbounded_channel());
            let client_token = self.client_options.token.clone().filter(|_| uses_client_token);
            let (relays, options) = (context.config.relays.clone(), context.config.client_options.clone());
            let get_token = move || client_token.clone().or_else(|| context.get_usable_token());
            tokio::spawn(serve_listings(relays, options, get_token, requests));
            sender
        });
        // The task runs for as long as its sender.
        let _ = sender.send(request);
        Ok(listing)
    }

    fn acquire_descriptors(&mut self) -> Result<(), Refusal> {
        let Context { descriptors, config, .. } = &*self.context;
        self.descriptor_permits.push(descriptors.acquire_relay_sessions(config.relays.len())?);
        Ok(())
    }

    async fn connect_publisher(&mut self) -> Result<Arc<MeteredPublisher>, Refusal> {
        if let Some(publisher) = &self.publisher {
            return Ok(publisher.clone());
        }
        self.acquire_descriptors()?;
        let mut gateway_token = (!self.is_authenticated).then(|| self.context.token.subscribe());
        if let Some(token) = &mut gateway_token {
            self.client_options.token = self.context.get_usable_token();
            // A relay may accept the newest token later.
            if *token.borrow_and_update() != self.client_options.token {
                token.mark_changed();
            }
        }
        let publisher = match self.has_session_limit {
            true => connect_limited_publisher(&self.context.config.relays, &self.client_options).await?,
            false => Publisher::connect(&self.context.config.relays, self.client_options.clone()).await?,
        };
        if let Some(token) = gateway_token {
            self.token_renewal.spawn(follow_token(publisher.clone(), token));
        }
        Ok(self.publisher.insert(self.context.memory.register_publisher(publisher)).clone())
    }

    /// Delivers what the closed MoQ session had sent, and ends its tracks.
    pub(crate) async fn finish_broadcasts(self, may_reconnect: bool) {
        let delay = if may_reconnect { RECONNECTION_TIMEOUT } else { Duration::ZERO };
        self.reconnection_deadline.send_replace(Some(Instant::now() + delay));
        let Some(publisher) = self.publisher else { return };
        // A timeout aborts the remaining tracks. A refusal no longer has a session to close.
        let _ = timeout(DRAIN_TIMEOUT, self.broadcasts.join_all()).await;
        // A flush lasts until its frames have expired.
        if timeout(DRAIN_TIMEOUT + self.client_options.timers.retention, publisher.finish()).await
            != Ok(Ok(()))
        {
            log_limited!(warn, 10, "the relay did not confirm the client's last frames");
        }
    }
}

async fn follow_token(publisher: Publisher, mut token: watch::Receiver<Option<String>>) {
    while token.changed().await.is_ok() {
        // The gateway's subscriber has passed the same check of the token.
        let _ = publisher.renew_token(token.borrow_and_update().clone().unwrap_or_default());
    }
}
