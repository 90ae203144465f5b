//! How one session's bandwidth is shared between routes, joins, live records and backlog (D11).

use crate::budget::SLICE_LENGTH;
use crate::recent_chunks::ChunkId;
use crate::store::Track;
use crate::{Rate, Timestamp};
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::backlog_trend::BacklogTrend;
use super::cursor_flags::CursorFlags;
use crate::store::{EntryId, PREFETCH_LENGTH};

/// A session that has had a backlog for this long may rank its cursors.
const RANKING_DELAY: Duration = Duration::from_millis(50);
/// The length of a round of [`Ranking::Late`]. A cursor's turn then has the records of at least this time.
const ROUND_DURATION: Duration = Duration::from_millis(250);
/// A ranked cursor that is not served for this long is starved (D16).
const STARVATION_INTERVAL: Duration = Duration::from_secs(1);
/// A ranked cursor yields after about this many bytes.
const RANKED_QUANTUM_BYTES: usize = 2048;
/// While cursors are ranked, the one that has waited longest gets 5% of the bytes, so that each skips with notice.
const OLDEST_CURSOR_COST: u64 = 40;
/// A cursor may fall this far behind its rate before its priority applies again.
const RATE_TOLERANCE: Duration = Duration::from_millis(100);
/// The rate of a track without a record for this long understates its backlog.
const IDLE_TRACK_TIMEOUT: Duration = Duration::from_secs(1);
/// Such a track has the weight of one that publishes its whole cache in this time.
const IDLE_TRACK_DRAIN_SECONDS: u64 = 5;

/// Bounds the queue of chunks at 192 KiB. Further records queue their cursors.
const MAX_QUEUED_CHUNKS: usize = 16 * 1024;
const RETAINED_QUEUE_LENGTH: usize = 1024;

/// A kind of output that competes for a saturated session.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Class {
    /// The first frame of each newly covered track, which ends a black screen.
    Join,
    /// Records of running tracks.
    Live,
    /// The rest of a joined group, and repairs.
    Backlog,
    /// Announcements and withdrawals.
    Routes,
}

impl Class {
    /// In order of precedence among classes that have used equal shares.
    const ALL: [Self; 4] = [Self::Routes, Self::Join, Self::Live, Self::Backlog];

    /// Returns the virtual time per byte. The resulting shares are 50%, 20%, 20% and 10%.
    fn get_cost(self) -> u64 {
        match self {
            Self::Live => 2,
            Self::Routes | Self::Join => 5,
            Self::Backlog => 10,
        }
    }
}

/// Which live and backlog cursors are ranked. The others are served in round-robin order.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
enum Ranking {
    #[default]
    None,
    /// The CPU is the limit, so turns must be long (`journal/late-ranking.md`). A cursor is ranked once it has missed a
    /// round or lags by two. While any is ranked, the others get one turn in each round.
    Late,
    /// The link is the limit.
    All,
}

/// A cursor's start tags in two kinds of start-time fair queueing. The lowest goes first.
#[derive(Clone, Copy, Debug)]
struct Rank {
    /// The order while the backlog grows: its track's priority, and the tag within that.
    overload_tag: (Reverse<u8>, u128),
    /// The order while the backlog shrinks, in microseconds of its track. Each then gets at least its rate.
    recovery_tag: u64,
    /// From when the cursor has had less than its rate. It then goes by `overload_tag`, although the backlog shrinks.
    rate_deadline: Timestamp,
}

/// One pass over the ranked cursors that have not been served since the previous pass began.
#[derive(Debug, Default)]
struct StarvationScan {
    started_at: Timestamp,
    /// The scheduler's, at `started_at`.
    ticket_count: u64,
    remaining_tickets: Range<u64>,
}

/// The cursors that may have records to send. Each is in at most one queue.
///
/// A new record of a steady cursor uses only the fields up to the start of `backlog_trend`.
#[derive(Debug, Default)]
#[repr(C)]
pub(super) struct Scheduler {
    /// The new records of steady cursors, in order of arrival. They belong to [`Class::Live`], and precede its cursors.
    pub chunks: VecDeque<(EntryId, ChunkId)>,
    pub flags: CursorFlags,
    /// Payload that has arrived since the session last had nothing to send.
    waiting_bytes: usize,
    ranking: Ranking,
    pub backlog_trend: BacklogTrend,
    /// One for each class of records.
    queues: [VecDeque<EntryId>; 3],
    /// How many cursors at the front of the live queue belong to the current round.
    round_length: usize,
    round_end: Timestamp,
    /// [`Self::get_virtual_time`] at the start of the current round, and how far it advanced in the previous one.
    round_start_time: (Reverse<u8>, u128),
    round_progress: u128,
    /// Since when the session has had a backlog.
    saturated_at: Option<Timestamp>,
    /// The live and backlog cursors of a saturated session, by rank and by when they were queued.
    by_rank: BTreeSet<((Reverse<u8>, u128), u64)>,
    by_recovery_tag: BTreeSet<(u64, u64)>,
    by_ticket: BTreeMap<u64, (Rank, EntryId)>,
    ticket_count: u64,
    starvation_scan: StarvationScan,
    /// For each priority: the start tag of the cursor that was last served in order of rank.
    start_tags: BTreeMap<Reverse<u8>, u128>,
    /// That of the cursor that was last served in order of it.
    recovery_tag: u64,
    /// Whether the last cursor was popped in order of `recovery_tag`.
    is_recovery_turn: bool,
    /// That of the last cursor popped, if it was ranked.
    popped_rank: Option<Rank>,
    /// For each class: how far it is ahead of its share.
    virtual_times: [u64; 4],
}

/// Returns bytes per second. Until the first sweep, a large track must not count as the smallest.
fn get_rate(track: &Track) -> u64 {
    let rate = if track.rate == Rate::default() { Rate::TYPICAL } else { track.rate };
    rate.to_bytes_per_second() as u64
}

impl Scheduler {
    /// Selects the cursors that are ranked in the next batch.
    #[inline]
    pub fn update_ranking(&mut self, now: Timestamp, is_limited_by_cpu: impl FnOnce() -> bool) {
        self.ranking = match self.saturated_at.is_some_and(|time| now >= time + RANKING_DELAY) {
            true if is_limited_by_cpu() => Ranking::Late,
            true => Ranking::All,
            false => Ranking::None,
        };
        if self.ranking != Ranking::Late {
            self.round_length = 0;
        }
    }

    /// Returns whether new records queue their cursors, because their chunks would overtake the ranked ones.
    #[inline]
    pub fn is_ranking(&self) -> bool {
        self.ranking == Ranking::All || (self.ranking == Ranking::Late && self.has_ranked_cursors())
    }

    #[inline]
    pub fn push(&mut self, class: Class, entry: EntryId) {
        if self.flags.mark_queued(entry) {
            self.queues[class as usize].push_back(entry);
        }
    }

    /// Queues new records of a steady cursor.
    #[inline]
    pub fn push_live(&mut self, entry: EntryId, chunk: Option<ChunkId>) {
        match chunk {
            Some(chunk)
                if !self.is_ranking()
                    && self.chunks.len() < MAX_QUEUED_CHUNKS
                    && self.flags.try_add_chunk(entry) =>
            {
                self.chunks.push_back((entry, chunk))
            }
            _ => self.push(Class::Live, entry),
        }
    }

    /// Queues the cursor that was last popped again, after it has written `byte_count` bytes.
    ///
    /// In an overload, a track's weight within its priority is the inverse square of its rate, so small tracks suffer last.
    #[inline]
    pub fn requeue(
        &mut self,
        now: Timestamp,
        class: Class,
        entry: EntryId,
        byte_count: usize,
        track: &Track,
        get_wait: impl FnOnce() -> Duration,
    ) {
        let mut rank = match (self.ranking, self.popped_rank) {
            (Ranking::Late | Ranking::All, Some(rank)) => rank,
            (Ranking::Late, None) if class != Class::Join && get_wait() >= 2 * ROUND_DURATION => {
                self.build_first_rank(now, track)
            }
            _ => return self.queues[class as usize].push_back(entry),
        };
        let mut rate = get_rate(track);
        let duration = Duration::from_micros(byte_count as u64 * 1_000_000 / rate);
        rank.rate_deadline = (rank.rate_deadline + duration).min(now + duration + RATE_TOLERANCE);
        if self.is_recovery_turn {
            if track.log.get_last_write().is_some_and(|time| now >= time + IDLE_TRACK_TIMEOUT) {
                rate = rate.max(track.log.count_allocated_bytes() as u64 / IDLE_TRACK_DRAIN_SECONDS);
            }
            rank.recovery_tag += byte_count as u64 * 1_000_000 / rate;
        } else {
            rank.overload_tag.1 += byte_count as u128 * u128::from(rate).pow(2);
        }
        self.insert_ranked(rank, entry)
    }

    /// Returns whether the cursor that was last popped had a rank.
    #[inline]
    pub fn is_ranked_turn(&self) -> bool {
        self.popped_rank.is_some()
    }

    /// Returns the bytes after which the cursor that was last popped yields.
    #[inline]
    pub fn get_quantum(&self, class: Class) -> usize {
        match (class, self.popped_rank) {
            // A join sends one record at a time, so that every first frame precedes any backlog.
            (Class::Join, _) => 1,
            (_, Some(_)) if self.ranking != Ranking::Late => RANKED_QUANTUM_BYTES,
            _ => usize::MAX,
        }
    }

    fn insert_ranked(&mut self, rank: Rank, entry: EntryId) {
        self.ticket_count += 1;
        self.by_rank.insert((rank.overload_tag, self.ticket_count));
        self.by_recovery_tag.insert((rank.recovery_tag, self.ticket_count));
        self.by_ticket.insert(self.ticket_count, (rank, entry));
    }

    fn build_first_rank(&self, now: Timestamp, track: &Track) -> Rank {
        let priority = Reverse(track.metadata.priority);
        let overload_tag = (priority, self.start_tags.get(&priority).copied().unwrap_or(0));
        Rank { overload_tag, recovery_tag: self.recovery_tag, rate_deadline: now + RATE_TOLERANCE }
    }

    /// Returns how many cursors from the front of the queue of `class` precede every ranked one.
    #[inline]
    fn count_unranked_turns(&self, class: Class) -> usize {
        match class {
            Class::Live if self.has_ranked_cursors() => self.round_length,
            Class::Backlog if self.has_ranked_cursors() => 0,
            _ => self.queues[class as usize].len(),
        }
    }

    #[inline]
    pub fn pop<'a>(
        &mut self,
        now: Timestamp,
        class: Class,
        get_track: impl Fn(EntryId) -> &'a Track,
    ) -> Option<EntryId> {
        self.popped_rank = None;
        if self.count_unranked_turns(class) > 0 {
            let entry = self.queues[class as usize].pop_front()?;
            self.round_length = self.round_length.saturating_sub((class == Class::Live).into());
            if class == Class::Join
                || !self.has_ranked_cursors()
                || !self.try_rank(now, entry, get_track(entry))
            {
                return Some(entry);
            }
        }
        self.pop_ranked(now, class)
    }

    /// Ranks a cursor of the current round, unless its turn in each round is within its share. Returns whether it did.
    fn try_rank(&mut self, now: Timestamp, entry: EntryId, track: &Track) -> bool {
        let rate = get_rate(track);
        let round_cost = u128::from(rate).pow(3) * ROUND_DURATION.as_millis() / 1_000;
        let is_within_share = match track.metadata.priority.cmp(&self.get_virtual_time().0.0) {
            Ordering::Greater => true,
            Ordering::Equal => self.backlog_trend.is_shrinking() || round_cost <= self.round_progress,
            Ordering::Less => false,
        };
        if !is_within_share {
            let mut rank = self.build_first_rank(now, track);
            rank.overload_tag.1 += round_cost;
            self.insert_ranked(rank, entry);
        }
        !is_within_share
    }

    /// Returns the highest priority among the ranked cursors, and its start tag.
    fn get_virtual_time(&self) -> (Reverse<u8>, u128) {
        let priority = self.by_rank.first().map_or(Reverse(0), |key| key.0.0);
        (priority, self.start_tags.get(&priority).copied().unwrap_or(0))
    }

    fn pop_ranked(&mut self, now: Timestamp, class: Class) -> Option<EntryId> {
        self.is_recovery_turn = self.backlog_trend.is_shrinking()
            && self.by_rank.first().is_some_and(|(_, ticket)| now < self.by_ticket[ticket].0.rate_deadline);
        let ticket = match class {
            Class::Live if self.is_recovery_turn => self.by_recovery_tag.first().map(|key| key.1),
            Class::Live => self.by_rank.first().map(|key| key.1),
            Class::Backlog => self.by_ticket.first_key_value().map(|entry| *entry.0),
            _ => None,
        };
        let (ticket, (rank, entry)) = self.by_ticket.remove_entry(&ticket?)?;
        self.popped_rank = Some(rank);
        match class {
            Class::Live if self.is_recovery_turn => self.recovery_tag = rank.recovery_tag,
            Class::Live => _ = self.start_tags.insert(rank.overload_tag.0, rank.overload_tag.1),
            _ => {}
        }
        self.by_rank.remove(&(rank.overload_tag, ticket));
        self.by_recovery_tag.remove(&(rank.recovery_tag, ticket));
        Some(entry)
    }

    #[inline]
    pub fn has_ranked_cursors(&self) -> bool {
        !self.by_ticket.is_empty()
    }

    /// Returns the next ranked cursors that have waited for [`STARVATION_INTERVAL`]. Each is returned once in that time.
    pub fn poll_starved(&mut self, now: Timestamp) -> SmallVec<[EntryId; PREFETCH_LENGTH]> {
        let scan = &mut self.starvation_scan;
        if scan.remaining_tickets.is_empty() && now >= scan.started_at + STARVATION_INTERVAL {
            let remaining_tickets = 0..scan.ticket_count + 1;
            *scan = StarvationScan { started_at: now, ticket_count: self.ticket_count, remaining_tickets };
        }
        let mut cursors = self.by_ticket.range(scan.remaining_tickets.clone());
        let entries =
            cursors.by_ref().take(PREFETCH_LENGTH.min(SLICE_LENGTH)).map(|(_, (_, entry))| *entry).collect();
        scan.remaining_tickets.start =
            cursors.next().map_or(scan.remaining_tickets.end, |(ticket, _)| *ticket);
        entries
    }

    /// Follows a batch that has left records queued. `sent_size` is that of [`BacklogTrend::update`].
    pub fn mark_saturated(&mut self, now: Timestamp, sent_size: u64) {
        self.saturated_at.get_or_insert(now);
        self.backlog_trend.update(now, sent_size);
    }

    /// Ranks a slice of the queued cursors that [`Ranking`] selects, and starts a round if that is due.
    #[inline]
    pub fn rank_cursors<'a>(&mut self, now: Timestamp, get_track: impl Fn(EntryId) -> &'a Track) {
        let is_round_due = self.ranking == Ranking::Late && now >= self.round_end;
        let live_count = match self.ranking {
            Ranking::None => return,
            Ranking::Late => self.round_length * usize::from(is_round_due),
            Ranking::All => usize::MAX,
        };
        self.rank_queue(now, Class::Live, live_count, &get_track);
        if self.is_ranking() {
            self.rank_queue(now, Class::Backlog, usize::MAX, &get_track);
        }
        if is_round_due {
            self.round_length = self.round_length.saturating_sub(SLICE_LENGTH);
            if self.round_length == 0 {
                self.start_round(now);
            }
        }
    }

    fn start_round(&mut self, now: Timestamp) {
        (self.round_length, self.round_end) = (self.queues[Class::Live as usize].len(), now + ROUND_DURATION);
        let time @ (priority, tag) = self.get_virtual_time();
        let (old_priority, old_tag) = std::mem::replace(&mut self.round_start_time, time);
        self.round_progress = if priority == old_priority { tag.saturating_sub(old_tag) } else { 0 };
    }

    fn rank_queue<'a>(
        &mut self,
        now: Timestamp,
        class: Class,
        max_count: usize,
        get_track: impl Fn(EntryId) -> &'a Track,
    ) {
        for _ in 0..max_count.min(SLICE_LENGTH) {
            let Some(entry) = self.queues[class as usize].pop_front() else { break };
            self.insert_ranked(self.build_first_rank(now, get_track(entry)), entry);
        }
    }

    /// Iterates over the first `length` cursors of each queue, and of those that are ranked.
    pub fn iter_oldest(&self, length: usize) -> impl Iterator<Item = EntryId> {
        let queued = self.queues.iter().flat_map(move |queue| queue.iter().take(length).copied());
        let queued = queued.chain(self.chunks.iter().take(length).map(|(entry, _)| *entry));
        queued.chain(self.by_ticket.values().take(length).map(|(_, entry)| *entry))
    }

    /// Iterates over the cursors that get the next turns of `class` without a rank.
    pub fn iter_queue(&self, class: Class) -> impl Iterator<Item = EntryId> + Clone {
        self.queues[class as usize].iter().copied().take(self.count_unranked_turns(class))
    }

    /// Counts a record that waits to be written, and returns the payload that now waits.
    #[inline]
    pub fn add_waiting_record(&mut self, payload_bytes: usize) -> usize {
        self.waiting_bytes += payload_bytes;
        self.waiting_bytes
    }

    #[inline]
    pub fn has_queued_cursors(&self) -> bool {
        self.has_ranked_cursors() || self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Returns the class with output that is furthest behind its share.
    #[inline]
    pub fn select_class(&self, has_routes: bool) -> Option<Class> {
        let runnable = Class::ALL.into_iter().filter(|class| match class {
            Class::Routes => has_routes,
            Class::Live if !self.chunks.is_empty() => true,
            Class::Live | Class::Backlog if !self.by_rank.is_empty() => true,
            _ => !self.queues[*class as usize].is_empty(),
        });
        runnable.min_by_key(|class| self.virtual_times[*class as usize])
    }

    /// Records that the selected `class` has written `byte_count` bytes.
    pub fn charge_class(&mut self, class: Class, byte_count: usize) {
        let elapsed = self.virtual_times[class as usize];
        self.virtual_times = self.virtual_times.map(|time| time.saturating_sub(elapsed));
        let cost = if class == Class::Backlog && !self.by_rank.is_empty() {
            OLDEST_CURSOR_COST
        } else {
            class.get_cost()
        };
        self.virtual_times[class as usize] = byte_count as u64 * cost;
    }

    /// Frees the capacity that a burst has left in empty queues.
    pub fn shrink_queues(&mut self) {
        for queue in self.queues.iter_mut().filter(|queue| queue.is_empty()) {
            queue.shrink_to(RETAINED_QUEUE_LENGTH);
        }
        if self.chunks.is_empty() {
            self.chunks.shrink_to(RETAINED_QUEUE_LENGTH);
        }
    }

    /// Records that the session has nothing to send.
    pub fn reset_shares(&mut self) {
        self.backlog_trend.clear();
        (self.ranking, self.round_length) = (Ranking::None, 0);
        (self.virtual_times, self.waiting_bytes, self.saturated_at) = Default::default();
    }
}
