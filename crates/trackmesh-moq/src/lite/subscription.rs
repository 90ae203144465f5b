//! Serves one subscription: selects its groups, and answers on its stream.
//!
//! It starts with a cursor of its own, which finds the cached groups that the viewer accepts. At the live edge it
//! moves to its worker's [`Feed`].

use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use moq_net::web_transport_trait::{RecvStream, SendStream, Session};
use moq_net::{Datagram, Error, group, kio, track};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use trackmesh::Path;

use super::feed::{Feed, FeedMember, Feeds, TrackCursor, TrackEvent};
use super::group_stream::GroupSender;
use super::shared_group::SharedGroup;
use super::wire::Preferences;
use crate::egress::TrackStarts;
use crate::transport::MAX_REQUEST_BYTES;

/// A subscription keeps its own cursor for this long, in which the track may still add the groups before its first.
const MIN_PRIVATE_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Subscription<'a, S> {
    pub groups: Arc<GroupSender<S>>,
    pub track: track::Consumer,
    /// The path of the track in the mesh, and what it shares with other viewers. A replay has none.
    pub live_track: Option<(Path, &'a Feeds, &'a TrackStarts)>,
}

/// What a subscription sends without its own task.
struct Member<S> {
    groups: Arc<GroupSender<S>>,
    /// The lowest sequence that the viewer accepts.
    min_sequence: Mutex<u64>,
    /// Takes the events that need the subscription's stream.
    end_sender: mpsc::UnboundedSender<TrackEvent<group::Consumer>>,
}

enum Source {
    Private(Box<TrackCursor>),
    Shared(Arc<Feed>),
}

/// Cancels the open groups when the subscription ends.
struct CancelGuard<'a, S: Session<SendStream: 'static>>(&'a GroupSender<S>);

impl<S: Session<SendStream: 'static>> Drop for CancelGuard<'_, S> {
    fn drop(&mut self) {
        self.0.cancel_groups();
    }
}

impl<S: Session<SendStream: 'static>> Member<S> {
    /// A datagram that is too large or finds no room is lost, as on any other hop.
    fn send_datagram(&self, datagram: &Datagram) {
        let session = &self.groups.session;
        let max_byte_count = session.transport.max_datagram_size();
        if let Some(message) = session.draft.encode_datagram(self.groups.id, datagram)
            && message.len() <= max_byte_count
        {
            let _ = session.transport.send_datagram(message.into());
        }
    }
}

impl<S: Session<SendStream: 'static>> FeedMember for Member<S> {
    fn handle_event(self: Arc<Self>, event: TrackEvent<Arc<SharedGroup>>, age: Option<Duration>) {
        // Sending fails only if the subscription has ended.
        match event {
            TrackEvent::Group(group) => {
                if group.sequence >= *self.min_sequence.lock()
                    && age.is_none_or(|age| age < self.groups.get_preferences().max_age)
                {
                    self.groups.start_group(group.into());
                }
            }
            TrackEvent::Datagram(datagram) => self.send_datagram(&datagram),
            TrackEvent::FinalSequence(sequence) => {
                drop(self.end_sender.send(TrackEvent::FinalSequence(sequence)))
            }
            TrackEvent::End(result) => drop(self.end_sender.send(TrackEvent::End(result))),
        }
    }
}

impl<S: Session<SendStream: 'static>> Subscription<'_, S> {
    /// Runs until the track has ended and its groups are sent, or the viewer ends its side of the stream. `input` is what
    /// has been read after the request.
    pub(super) async fn serve_stream(
        &self,
        writer: &mut S::SendStream,
        reader: &mut S::RecvStream,
        input: Vec<u8>,
    ) -> moq_net::Result<()> {
        let (_guard, (update_sender, updates)) = (CancelGuard(&self.groups), watch::channel(()));
        tokio::select! {
            biased;
            result = self.read_updates(reader, input, update_sender) => result,
            result = self.send_groups(writer, updates) => result,
        }
    }

    async fn read_updates(
        &self,
        reader: &mut S::RecvStream,
        mut input: Vec<u8>,
        update_sender: watch::Sender<()>,
    ) -> moq_net::Result<()> {
        loop {
            let mut unread = &input[..];
            while let Some(update) = self.groups.session.draft.decode_update(&mut unread) {
                self.groups.set_preferences(update?);
                update_sender.send_replace(());
            }
            input.drain(..input.len() - unread.len());
            match reader.read_chunk(MAX_REQUEST_BYTES).await.or(Err(Error::Cancel))? {
                Some(chunk) if input.len() < MAX_REQUEST_BYTES => input.extend_from_slice(&chunk),
                None if input.is_empty() => return Ok(()),
                _ => return Err(Error::ProtocolViolation),
            }
        }
    }

    async fn send_groups(
        &self,
        writer: &mut S::SendStream,
        mut updates: watch::Receiver<()>,
    ) -> moq_net::Result<()> {
        let (draft, mut preferences) = (self.groups.session.draft, self.groups.get_preferences());
        let mut cursor = self.open_cursor(preferences).await?;
        write_message(writer, draft.encode_subscription_ok(preferences.priority)).await?;
        let min_sequence = self.find_min_sequence(preferences).into();
        let (end_sender, mut end_receiver) = mpsc::unbounded_channel();
        let member = Arc::new(Member { groups: self.groups.clone(), min_sequence, end_sender });
        apply_bounds(&mut cursor, *member.min_sequence.lock(), preferences);
        let (mut source, mut start_time) = (Source::Private(cursor), None::<Instant>);
        loop {
            let may_share = start_time.is_some_and(|time| time.elapsed() >= MIN_PRIVATE_DURATION);
            let event = tokio::select! {
                biased;
                Ok(()) = updates.changed() => {
                    let previous = std::mem::replace(&mut preferences, self.groups.get_preferences());
                    Box::pin(self.apply_update(&mut source, &member, previous, preferences)).await?;
                    continue;
                }
                Some(event) = end_receiver.recv() => event,
                event = kio::wait(|waiter| self.poll_source(&mut source, &member, may_share, waiter)) => event,
            };
            match (event, &source) {
                (TrackEvent::Group(group), Source::Private(cursor)) => {
                    let Some(group) = select_frames(cursor, group, preferences) else { continue };
                    if start_time.is_none() {
                        start_time = Some(Instant::now());
                        let start = self.resolve_start(&member, group.sequence, preferences);
                        write_message(writer, draft.encode_subscription_start(start)).await?;
                    }
                    if group.sequence >= *member.min_sequence.lock() {
                        self.groups.start_group(group.into());
                    }
                }
                (TrackEvent::Group(_), Source::Shared(_)) => {
                    unreachable!("a feed starts its members' groups")
                }
                (TrackEvent::Datagram(datagram), _) => member.send_datagram(&datagram),
                (TrackEvent::FinalSequence(sequence), _) => {
                    write_message(writer, draft.encode_subscription_end(sequence)).await?
                }
                (TrackEvent::End(result), _) => break result?,
            }
        }
        drop(source);
        self.groups.wait_until_sent().await;
        Ok(())
    }

    async fn open_cursor(&self, preferences: Preferences) -> moq_net::Result<Box<TrackCursor>> {
        let subscriber = self.track.subscribe(preferences.to_subscription()).await?;
        Ok(TrackCursor::new(self.track.clone(), subscriber).into())
    }

    fn find_min_sequence(&self, preferences: Preferences) -> u64 {
        match preferences.start {
            Some(start) => start.group,
            None if self.groups.session.draft.starts_at_newest_group() => self.track.latest().unwrap_or(0),
            None => 0,
        }
    }

    /// Returns the lowest group that the viewer is to expect, given the first that is sent.
    fn resolve_start(&self, member: &Member<S>, first_sequence: u64, preferences: Preferences) -> u64 {
        let (draft, mut min_sequence) = (self.groups.session.draft, member.min_sequence.lock());
        let declared_start =
            self.live_track.as_ref().and_then(|(path, _, starts)| starts.get_declared_start(path));
        let start = declared_start.unwrap_or(u64::MAX).max(*min_sequence).min(first_sequence);
        if preferences.start.is_none() && draft.starts_at_newest_group() && draft.has_timestamps() {
            *min_sequence = start.max(*min_sequence);
        }
        start
    }

    /// Returns the next event of a private cursor. If that has none and `may_share`, it replaces it by the feed.
    fn poll_source(
        &self,
        source: &mut Source,
        member: &Arc<Member<S>>,
        may_share: bool,
        waiter: &kio::Waiter,
    ) -> Poll<TrackEvent<group::Consumer>> {
        let Source::Private(cursor) = source else { return Poll::Pending };
        let (event, preferences) = (cursor.poll_event(waiter), self.groups.get_preferences());
        let Some((path, feeds, _)) =
            self.live_track.as_ref().filter(|_| may_share && preferences.end.is_none() && event.is_pending())
        else {
            return event;
        };
        let (feed, event) = (feeds.open_feed(path, cursor), cursor.poll_event(waiter));
        if let Some(feed) = feed.filter(|_| event.is_pending()) {
            feed.raise_max_age(preferences.max_age);
            feed.add_member(downgrade_member(member));
            *source = Source::Shared(feed);
        }
        event
    }

    async fn apply_update(
        &self,
        source: &mut Source,
        member: &Arc<Member<S>>,
        previous: Preferences,
        preferences: Preferences,
    ) -> moq_net::Result<()> {
        let previous_min_sequence = *member.min_sequence.lock();
        let min_sequence = match preferences.start == previous.start {
            true => previous_min_sequence,
            false => self.find_min_sequence(preferences),
        };
        *member.min_sequence.lock() = min_sequence;
        let next_sequence = self.groups.get_newest_sequence().map(|sequence| sequence + 1);
        match source {
            Source::Shared(feed) if preferences.end.is_none() => feed.raise_max_age(preferences.max_age),
            // A cursor cannot move back. It need not once a group has been sent, because it has passed the earlier ones.
            Source::Private(cursor) if min_sequence >= previous_min_sequence || next_sequence.is_some() => {
                // Updating fails only if the track has ended.
                let _ = cursor.subscriber.update(preferences.to_subscription());
                apply_bounds(cursor, min_sequence, preferences);
            }
            _ => {
                if let Source::Shared(feed) = source {
                    feed.remove_member(&downgrade_member(member));
                }
                let mut cursor = self.open_cursor(preferences).await?;
                apply_bounds(&mut cursor, min_sequence.max(next_sequence.unwrap_or(0)), preferences);
                *source = Source::Private(cursor);
            }
        }
        Ok(())
    }
}

fn downgrade_member<S: Session<SendStream: 'static>>(member: &Arc<Member<S>>) -> Weak<dyn FeedMember> {
    Arc::<Member<S>>::downgrade(member)
}

/// The cursor holds the groups beyond the end, until an update raises that.
fn apply_bounds(cursor: &mut TrackCursor, min_sequence: u64, preferences: Preferences) {
    match preferences.end {
        Some((last_sequence, _)) => cursor.subscriber.set_groups(min_sequence..=last_sequence),
        None => cursor.subscriber.set_groups(min_sequence..),
    }
}

/// Returns the frames of `group` that `preferences` request, or `None` if it lacks the first of them.
fn select_frames(
    cursor: &TrackCursor,
    group: group::Consumer,
    preferences: Preferences,
) -> Option<group::Consumer> {
    let first_index =
        preferences.start.filter(|start| start.group == group.sequence).map_or(0, |start| start.frame);
    let last_index =
        preferences.end.filter(|(sequence, _)| *sequence == group.sequence).and_then(|(_, index)| index);
    let mut group = cursor.detach_group(group);
    match last_index {
        Some(last_index) => group.set_frames(first_index..=last_index),
        None => group.set_frames(first_index..),
    }
    (group.index() == first_index).then_some(group)
}

async fn write_message<W: SendStream>(writer: &mut W, message: Option<Vec<u8>>) -> moq_net::Result<()> {
    let Some(message) = message else { return Ok(()) };
    writer.write_chunk(message.into()).await.or(Err(Error::Cancel))
}
