//! Serves mesh tracks to all MoQ viewers from one subscriber, whose interest is the union of theirs.

mod announcement;
mod backfill;
mod broadcast;
mod directory;
mod fetch;
mod group_log;
mod group_search;
mod handle;
mod interest;
mod lifted_denials;
mod listing;
mod open_group;
mod overlap;
mod prefetch;
mod reconnection;
mod replacement;
mod retired_hops;
mod siblings;
mod sources;
mod speculation;
mod starts;
mod sweep;
mod switches;
mod tail;
mod track;
mod viewed_tracks;
mod writer;

use std::collections::{HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use trackmesh::{
    CloseCode, EndReason, Epoch, Error, Event, FetchError, Frame, ListingEvent, Path, Prefix, PrefixSet,
    Subscriber, Watcher,
};
use trackmesh_auth::AccessPolicy;
use trackmesh_service::log_limited;

use self::announcement::TrackRequest;
use self::backfill::MAX_BACKFILL_DURATION;
pub(crate) use self::broadcast::BroadcastListing;
use self::broadcast::{Binding, SourceChange};
use self::directory::Directory;
use self::fetch::{FetcherRequest, MeshFetch};
pub(crate) use self::handle::{EgressHandle, TrackKind};
use self::handle::{EncoderRequest, TaskActivity};
use self::interest::Interest;
pub(crate) use self::lifted_denials::LiftedDenials;
pub(crate) use self::listing::{ListingRequest, serve_listings};
use self::reconnection::Reconnection;
use self::siblings::SiblingPrefetch;
use self::speculation::Speculation;
use self::starts::StartRequest;
pub(crate) use self::starts::{NEWEST_GROUP, TrackStarts};
use self::sweep::SweepQueue;
use self::track::EgressTrack;
use self::viewed_tracks::ViewedTracks;
use self::writer::TrackWriter;
use crate::config::GatewayConfig;
use crate::names::{TrackName, get_broadcast_prefix, is_catalog};
use crate::origin::spawn_origin;
use crate::refusal::Refusal;

/// The time between two checks for tracks that have lost their last viewer.
const RELEASE_INTERVAL: Duration = Duration::from_millis(100);
/// The most requests that wait, and that share one edit.
const MAX_QUEUED_REQUESTS: usize = 1024;

pub(crate) struct Egress {
    subscriber: Subscriber,
    reconnection: Reconnection,
    watcher: Watcher,
    /// The part of the mesh that is announced.
    prefixes: PrefixSet,
    activity: Arc<Mutex<TaskActivity>>,
    policy: watch::Receiver<AccessPolicy>,
    unlisted_prefix_count: watch::Sender<usize>,
    directory: Directory,
    lifted_denials: LiftedDenials,
    request_receiver: mpsc::Receiver<TrackRequest>,
    start_receiver: mpsc::UnboundedReceiver<StartRequest>,
    starts: TrackStarts,
    /// The tracks that may still fetch the groups before their first, each with the time of its start. Oldest first.
    recent_starts: VecDeque<(Path, Instant)>,
    kind_receiver: mpsc::UnboundedReceiver<(Path, oneshot::Sender<TrackKind>)>,
    /// Each viewed track has at most one fetch in flight.
    fetch_sender: mpsc::UnboundedSender<FetcherRequest>,
    fetch_receiver: mpsc::UnboundedReceiver<FetcherRequest>,
    fetch_replies: HashMap<u64, oneshot::Sender<Result<Vec<Frame>, FetchError>>>,
    /// The track of each fetch that a backfill has in flight, by `fetch_id`.
    backfill_paths: HashMap<u64, Path>,
    encoder_receiver: mpsc::UnboundedReceiver<EncoderRequest>,
    /// Each task returns the prefix of a local encoder's broadcast when that ends.
    encoder_ends: JoinSet<Prefix>,
    tracks: HashMap<Path, EgressTrack>,
    sweep_queue: SweepQueue,
    viewed_tracks: ViewedTracks,
    interest: Interest,
    speculation: Speculation,
    sibling_prefetch: Option<SiblingPrefetch>,
    /// Tracks that have left the listing while their last frames are still on their way.
    ending_tracks: HashSet<Path>,
}

impl Egress {
    /// Connects to the relays, and starts listing `config.prefixes`.
    pub(crate) async fn connect(
        config: &GatewayConfig,
        pool: moq_net::cache::Pool,
        mut policy: watch::Receiver<AccessPolicy>,
        token: watch::Receiver<Option<String>>,
    ) -> Result<(Self, EgressHandle), trackmesh::Error> {
        let subscriber = Subscriber::connect(&config.relays, config.client_options.clone()).await?;
        let mut watcher_options = config.client_options.clone();
        watcher_options.admin_address = config.admin_advertise.clone().unwrap_or_default();
        let watcher = Watcher::connect(&config.relays, watcher_options).await?;
        watcher.enable_source_events();
        watcher.set_granted_interest(config.prefixes.clone());
        let (request_sender, request_receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (start_sender, start_receiver) = mpsc::unbounded_channel();
        let (kind_sender, kind_receiver) = mpsc::unbounded_channel();
        let (fetch_sender, fetch_receiver) = mpsc::unbounded_channel();
        let (encoder_sender, encoder_receiver) = mpsc::unbounded_channel();
        let mut directory = Directory::new(spawn_origin(moq_net::Hop::random(), pool), request_sender);
        directory.set_denied_prefixes(policy.borrow_and_update().deny_list.prefixes.clone());
        let unlisted_prefix_count = watch::Sender::new(config.prefixes.len());
        let activity = Arc::new(Mutex::new(TaskActivity {
            busy_duration: Duration::ZERO,
            sweep_time: Instant::now(),
            prefetch: Default::default(),
        }));
        let reconnection = Reconnection::new(config, token, &subscriber);
        let handle = EgressHandle {
            activity: activity.clone(),
            origin: directory.origin.consume(),
            listings: directory.listings.clone(),
            switches: directory.switches.clone(),
            starts: TrackStarts::new(start_sender),
            kind_sender,
            lifted_denials: LiftedDenials::default(),
            subscriber: reconnection.watch_subscriber(),
            watcher: watcher.handle(),
            encoder_sender,
            unlisted_prefix_count: unlisted_prefix_count.subscribe(),
        };
        let egress = Self {
            subscriber,
            reconnection,
            watcher,
            prefixes: config.prefixes.clone(),
            activity,
            policy,
            unlisted_prefix_count,
            directory,
            lifted_denials: handle.lifted_denials.clone(),
            request_receiver,
            start_receiver,
            starts: handle.starts.clone(),
            recent_starts: VecDeque::new(),
            kind_receiver,
            fetch_sender,
            fetch_receiver,
            fetch_replies: HashMap::new(),
            backfill_paths: HashMap::new(),
            encoder_receiver,
            encoder_ends: JoinSet::new(),
            tracks: HashMap::new(),
            sweep_queue: SweepQueue::default(),
            viewed_tracks: ViewedTracks::default(),
            interest: Interest::default(),
            speculation: Speculation::default(),
            sibling_prefetch: config
                .prefetch
                .clone()
                .map(|config| SiblingPrefetch::new(config, Instant::now())),
            ending_tracks: HashSet::new(),
        };
        Ok((egress, handle))
    }

    /// Runs until the relay refuses the subscriber or the watcher.
    pub(crate) async fn serve_tracks(self) -> Result<Infallible, trackmesh::Error> {
        let activity = self.activity.clone();
        let mut event_loop = pin!(self.run_event_loop());
        poll_fn(|context| {
            let start_time = Instant::now();
            let result = event_loop.as_mut().poll(context);
            activity.lock().busy_duration += start_time.elapsed();
            result
        })
        .await
    }

    /// All viewers depend on this loop, so it waits only in its `select!`.
    async fn run_event_loop(mut self) -> Result<Infallible, trackmesh::Error> {
        let mut release_timer = tokio::time::interval(RELEASE_INTERVAL);
        let mut requests = Vec::new();
        loop {
            tokio::select! {
                event = self.subscriber.receive_event(), if !self.reconnection.is_running() => match event {
                    Ok(event) => self.handle_event(event),
                    Err(error) => self.start_reconnection(error)?,
                },
                Some(subscriber) = self.reconnection.receive_subscriber() => self.replace_subscriber(subscriber?),
                event = self.watcher.receive_event() => self.handle_listing_event(event?),
                _ = self.request_receiver.recv_many(&mut requests, MAX_QUEUED_REQUESTS) => {
                    requests.drain(..).for_each(|request| self.handle_request(request));
                    self.update_optional_interest();
                }
                Some(request) = self.start_receiver.recv() => self.prepare_start(request),
                // Sending fails only if the session has closed.
                Some((path, reply)) = self.kind_receiver.recv() => {
                    let _ = self.find_track_kind(&path).map(|kind| reply.send(kind));
                }
                Some(request) = self.fetch_receiver.recv() => match request {
                    FetcherRequest::Start(path) => self.update_writer(&path, TrackWriter::start_track),
                    FetcherRequest::Fetch(fetch) => self.start_fetch(fetch),
                    // Sending fails only if the track has ended.
                    FetcherRequest::ListEpochs(path, reply) => drop(reply.send(self.list_sibling_epochs(&path))),
                },
                Some(request) = self.encoder_receiver.recv() => match request {
                    // Sending fails only if the session has closed.
                    EncoderRequest::List(ListingRequest { prefix, source_id, reply }) => {
                        drop(reply.send(self.directory.build_listing(&prefix, source_id)))
                    }
                    EncoderRequest::Register(prefix, id, encoder) => self.add_local_encoder(prefix, id, encoder),
                },
                Some(Ok(prefix)) = self.encoder_ends.join_next() => self.remove_ended_encoders(&prefix),
                Ok(()) = self.policy.changed() => self.apply_deny_list(),
                Some(()) = self.directory.wait_for_close() => {}
                _ = release_timer.tick() => {
                    self.release_unused_tracks();
                    release_timer.reset();
                }
            }
            self.directory.announce_broadcasts();
            self.interest.send_edit(&self.subscriber);
        }
    }

    /// Returns `error` unless fewer prefixes or fewer edits avoid it.
    fn start_reconnection(&mut self, error: Error) -> Result<(), Error> {
        match &error {
            Error::Refused(reason) if reason.code == CloseCode::TooManyPrefixes => {
                self.interest.mark_too_large()
            }
            Error::Refused(reason) if reason.code == CloseCode::EditRateExceeded => {
                self.interest.reduce_edit_rate()
            }
            _ => return Err(error),
        }
        log_limited!(warn, 1, %error, "viewers have exceeded a limit of the relay; reconnecting");
        self.reconnection.start_dialling();
        Ok(())
    }

    fn replace_subscriber(&mut self, subscriber: Subscriber) {
        self.subscriber = subscriber;
        self.fetch_replies.clear();
        self.backfill_paths.clear();
        self.tracks.values_mut().for_each(|track| track.await_resumption());
        self.interest
            .restart_interest(&self.subscriber)
            .iter()
            .for_each(|path| self.refuse_excess_track(path));
    }

    fn get_track(&mut self, path: &Path) -> &mut EgressTrack {
        self.tracks.entry(path.clone()).or_insert_with(|| {
            self.sweep_queue.push_track(path.clone(), true);
            EgressTrack::default()
        })
    }

    fn handle_request(&mut self, TrackRequest { path, request, broadcast }: TrackRequest) {
        // A broadcast that has returned since the denial may have its tracks listed one at a time.
        let is_denied_by_relay = self.tracks.get(&path).is_some_and(EgressTrack::is_denied)
            && self.directory.get_broadcast(&path).is_none_or(|entry| entry.has_denied_track);
        if self.directory.is_denied(&path) || is_denied_by_relay {
            request.reject(moq_net::Error::Unauthorized);
        } else if self.directory.is_restarting(&path) {
            request.reject(moq_net::Error::Dropped);
        } else if !broadcast.is_closed() {
            for encoder in self.directory.find_local_encoders(&path) {
                // A request that does not fit in the channel times out as not found.
                let _ = encoder.try_send((get_broadcast_prefix(&path), request.name().into()));
            }
            if is_catalog(&path)
                && let Some(broadcast) = self.directory.get_broadcast(&path)
            {
                self.speculation.add_broadcast(&path, &broadcast.tracks, &self.viewed_tracks);
            }
            self.get_track(&path).handle_request(request);
            self.serve_waiting_request(&path);
            self.update_interest(&path);
        }
    }

    fn prepare_start(&mut self, StartRequest { path, group, max_age, barrier }: StartRequest) {
        if let Some(path) = path {
            return self.update_writer(&path, |writer| writer.prepare_start(group, max_age, barrier));
        }
        self.remove_old_starts();
        for (path, _) in self.recent_starts.clone() {
            self.update_writer(&path, |writer| writer.prepare_unnamed_start(barrier.clone()));
        }
    }

    fn remove_old_starts(&mut self) {
        while self
            .recent_starts
            .pop_front_if(|(_, time)| time.elapsed() > 2 * MAX_BACKFILL_DURATION)
            .is_some()
        {}
    }

    /// Returns whether a request still waits because the track is from a source that is not selected.
    fn serve_waiting_request(&mut self, path: &Path) -> bool {
        let Some((epoch, source)) = self.get_track(path).get_acceptable_epoch() else { return false };
        let (binding, fetch_sender) = (self.bind_track(path, epoch, source), self.fetch_sender.clone());
        if binding == Binding::Serve {
            self.remove_old_starts();
            self.recent_starts.push_back((path.clone(), Instant::now()));
            let starts = self.starts.clone();
            self.get_track(path).accept_request(fetch_sender, starts);
        }
        binding == Binding::Wait
    }

    /// A catalog is exempt, because each announcement needs it from the start of its group.
    fn record_served_groups(&mut self, path: &Path) {
        if !is_catalog(path) {
            self.get_track(path).record_served_groups();
        }
    }

    fn handle_track_end(&mut self, path: &Path, reason: EndReason) {
        if matches!(reason, EndReason::Superseded | EndReason::Finished | EndReason::Lost) {
            self.record_served_groups(path);
        }
        if reason == EndReason::Denied {
            self.directory
                .update_broadcast(&get_broadcast_prefix(path), |entry| entry.has_denied_track = true);
            self.deny_track(path);
        }
        // A gateway gives a restarted encoder another source id, but a native publisher keeps its own.
        if reason == EndReason::Finished
            && self.get_track(path).writer.as_ref().is_some_and(TrackWriter::is_native)
        {
            self.directory.retire_first_hop(path);
        }
        self.get_track(path).handle_end(reason);
        self.replace_outdated_announcement(path);
    }

    fn apply_deny_list(&mut self) {
        let prefixes = self.policy.borrow().deny_list.prefixes.clone();
        self.lifted_denials.record_change(self.directory.get_denied_prefixes(), &prefixes);
        self.directory.set_denied_prefixes(prefixes);
        for path in Vec::from_iter(self.tracks.keys().filter(|path| self.directory.is_denied(path)).cloned())
        {
            self.deny_track(&path);
        }
    }

    /// The MoQ library serves new viewers from its cache until a request is rejected. For a finished track it makes none.
    fn deny_track(&mut self, path: &Path) {
        self.record_served_groups(path);
        if self.get_track(path).has_finished_track() {
            self.directory.renew_announcement(path);
        }
        self.get_track(path).close_track(moq_net::Error::Unauthorized);
    }

    /// Calls `update` if the track has a writer, and then takes the steps that the writer needs.
    fn update_writer(&mut self, path: &Path, update: impl FnOnce(&mut TrackWriter)) {
        let Some(writer) = self.tracks.get_mut(path).and_then(|track| track.writer.as_mut()) else { return };
        update(writer);
        writer.advance_backfill(|epoch, groups| {
            let fetch_id = self.lifted_denials.request_groups(&self.subscriber, path.clone(), epoch, groups);
            self.backfill_paths.insert(fetch_id, path.clone());
            fetch_id
        });
        if writer.has_diverged() {
            log_limited!(info, 10, track = %path, "the encoder's new session does not continue the track");
            self.replace_announcement(&get_broadcast_prefix(path));
        } else if writer.ends_cleanly(false) && !writer.is_starting() {
            self.get_track(path).end_writer(false);
        }
    }

    fn find_track_kind(&self, path: &Path) -> Option<TrackKind> {
        let (track, broadcast) = (self.tracks.get(path)?, self.directory.get_broadcast(path)?);
        Some(match &track.writer {
            Some(writer) if broadcast.is_continuous(path, track.source) => match writer.is_native() {
                true => TrackKind::UntimedMedia,
                false => TrackKind::Media,
            },
            _ => TrackKind::Sparse,
        })
    }

    fn start_fetch(&mut self, MeshFetch { path, epoch, groups, reply }: MeshFetch) {
        self.get_track(&path).writer.iter_mut().for_each(|writer| writer.record_fetch());
        self.fetch_replies
            .insert(self.lifted_denials.request_groups(&self.subscriber, path, epoch, groups), reply);
    }

    /// Returns the epochs of `path` that other sessions of the delivered encoder have published.
    fn list_sibling_epochs(&self, path: &Path) -> Vec<Epoch> {
        let Some(EgressTrack { source, .. }) = self.tracks.get(path) else { return Vec::new() };
        let epochs = self.subscriber.list_epochs(path).into_iter();
        epochs.filter(|(_, other)| other.id == source.id && other != source).map(|(epoch, _)| epoch).collect()
    }

    fn add_local_encoder(&mut self, prefix: Prefix, source_id: u64, encoder: mpsc::Sender<TrackName>) {
        if self.prefixes.find_overlapping(&prefix).is_none() {
            return;
        }
        self.directory.update_broadcast(&prefix, |entry| {
            entry.local_encoders.push(encoder.clone());
            entry.local_source_id = Some(source_id);
        });
        self.encoder_ends.spawn(async move {
            encoder.closed().await;
            prefix
        });
    }

    fn remove_ended_encoders(&mut self, prefix: &Prefix) {
        self.directory
            .update_broadcast(prefix, |entry| entry.local_encoders.retain(|encoder| !encoder.is_closed()));
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Frame(frame) => {
                let path = frame.track.clone();
                if let Some(prefetch) = &mut self.sibling_prefetch {
                    prefetch.record_frame(&path, frame.payload.len());
                }
                let track = self.get_track(&path);
                track.handle_frame(frame);
                if track.is_aborted() {
                    track.record_served_groups();
                    track.end_writer(false);
                }
                self.update_writer(&path, |_| ());
                self.serve_waiting_request(&path);
            }
            Event::Gap(gap) => self.get_track(&gap.track).handle_gap(gap.first_group),
            Event::TrackEnded { track, reason, .. } => self.handle_track_end(&track, reason),
            Event::TrackStarted { track, epoch, group, frame, source, .. } => {
                if self.get_track(&track).handle_start(source, epoch, group, frame) {
                    self.directory.update_broadcast(&get_broadcast_prefix(&track), |entry| {
                        entry.bound_epochs.insert(track.clone(), (epoch, Some(source)))
                    });
                }
                self.serve_waiting_request(&track);
            }
            // A path that is covered again starts at the first frame of a group.
            Event::EditApplied { prefixes, .. } => {
                for (path, track) in &mut self.tracks {
                    track.open_group.retain_suspended(|_| prefixes.covers(path));
                }
            }
            Event::Fetched { fetch_id, result, .. } => {
                match self.backfill_paths.remove(&fetch_id) {
                    Some(path) => {
                        self.update_writer(&path, |writer| writer.handle_backfill_result(fetch_id, result))
                    }
                    // Sending fails only if the track has ended.
                    None => drop(self.fetch_replies.remove(&fetch_id).map(|reply| reply.send(result))),
                }
            }
            Event::TrackInterrupted { track, .. } => self.get_track(&track).tail.record_stop(true),
            Event::Synced { .. }
            | Event::TrackResumed { .. }
            | Event::TrackSkipped { .. }
            | Event::Switched { .. }
            | Event::SwitchFailed { .. }
            | Event::PrefixGap { .. } => {}
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_listing_event(&mut self, event: ListingEvent) {
        match event {
            ListingEvent::Added { track, .. } => {
                self.ending_tracks.remove(&track);
                self.sibling_prefetch.iter_mut().for_each(|prefetch| prefetch.update_listing(&track, true));
                self.tracks.get_mut(&track).into_iter().for_each(|track| track.denial_time = None);
                self.directory.update_broadcast(&get_broadcast_prefix(&track), |entry| {
                    _ = entry.tracks.insert(track.clone())
                });
                self.update_interest(&track);
            }
            ListingEvent::Removed { track, .. } => {
                self.ending_tracks.insert(track.clone());
                self.sibling_prefetch.iter_mut().for_each(|prefetch| prefetch.update_listing(&track, false));
                self.update_interest(&track);
            }
            ListingEvent::SourceChanged { track, source, is_continuous, previous_state, state, .. } => self
                .handle_source_change(SourceChange { track, source, is_continuous, previous_state, state }),
            ListingEvent::Synced { .. } => {
                self.unlisted_prefix_count.send_modify(|count| *count = count.saturating_sub(1))
            }
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        }
    }

    /// Only listed tracks enter the interest set, so a request cannot pull a whole subtree.
    fn update_interest(&mut self, path: &Path) {
        if self.ending_tracks.contains(path) {
            self.tracks.get_mut(path).into_iter().for_each(EgressTrack::end_if_uncovered);
        }
        let track = self.tracks.get(path);
        if !track.is_some_and(EgressTrack::is_writing) && self.ending_tracks.remove(path) {
            self.directory.update_broadcast(&get_broadcast_prefix(path), |entry| entry.tracks.remove(path));
        }
        let (has_viewers, is_listed) =
            (track.is_some_and(EgressTrack::has_viewers), self.directory.contains_track(path));
        self.viewed_tracks.update_track(path, has_viewers);
        if !has_viewers && !is_listed {
            self.directory.unbind_track(path);
        }
        if !has_viewers || !is_listed {
            self.interest.remove_path(path);
        } else if !self.interest.insert_path(path) {
            self.refuse_excess_track(path);
        }
    }

    fn update_optional_interest(&mut self) {
        let prefetched_paths = self.sibling_prefetch.iter().flat_map(|prefetch| &prefetch.selection.paths);
        let paths = self.speculation.iter_paths().chain(prefetched_paths);
        self.interest
            .set_optional_paths(paths.filter(|path| !self.directory.is_denied(path)).cloned().collect());
    }

    fn refuse_excess_track(&mut self, path: &Path) {
        log_limited!(warn, 1, track = %path, "refused a track: viewed tracks exceed the relay's `max_client_prefixes`");
        self.get_track(path).abort_viewers(Refusal::Overloaded.to_wire_error());
        self.interest.remove_path(path);
    }

    fn release_unused_tracks(&mut self) {
        self.interest.start_interval(&self.subscriber).iter().for_each(|path| self.refuse_excess_track(path));
        for path in self.sweep_queue.take_slice() {
            self.replace_outdated_announcement(&path);
            let listed_tracks = self.directory.get_broadcast(&path).map(|entry| &entry.tracks);
            let is_listed = listed_tracks.is_some_and(|tracks| tracks.contains(&path));
            // A local encoder is announced before it has input.
            let is_starting = listed_tracks.is_some_and(HashSet::is_empty);
            let is_unselected = self.serve_waiting_request(&path);
            let is_expected =
                if is_catalog(&path) { is_listed || is_starting } else { is_listed && !is_unselected };
            self.update_writer(&path, |_| ());
            self.get_track(&path).release_unused(is_listed, is_expected);
            self.update_interest(&path);
            match &self.tracks[&path] {
                track if track.is_idle() => drop(self.tracks.remove(&path)),
                track => self.sweep_queue.push_track(path, track.is_waiting()),
            }
        }
        self.speculation.remove_expired_tracks();
        if let Some(prefetch) = &mut self.sibling_prefetch {
            prefetch.update_selection(Instant::now(), &self.viewed_tracks);
            self.activity.lock().prefetch =
                (prefetch.selection.bytes_per_second, prefetch.selection.omitted_count);
        }
        self.update_optional_interest();
        self.activity.lock().sweep_time = Instant::now();
    }
}
