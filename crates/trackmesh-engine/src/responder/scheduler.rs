//! How one session's bandwidth is shared between routes, joins, live records and backlog (D11).

use crate::budget::SLICE_LENGTH;
use crate::recent_chunks::ChunkId;
use crate::store::Track;
use crate::{Rate, Timestamp};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::backlog_trend::BacklogTrend;
use super::cursor_flags::CursorFlags;
use super::rounds::{Rounds, Turn};
use crate::store::{EntryId, PREFETCH_LENGTH};

/// A session that has had a backlog for this long may rank its cursors.
const RANKING_DELAY: Duration = Duration::from_millis(50);
/// In [`Ranking::Late`], a cursor enters the rounds once its next record has waited this long.
const MIN_LATE_WAIT: Duration = Duration::from_millis(500);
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
    /// The CPU is the limit, so turns must be long. The cursors that lag are in [`Rounds`], and follow the others.
    Late,
    /// The same while those rounds are slow. Every cursor then enters them, and stays until it has nothing to send.
    Rounds,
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

#[derive(Clone, Copy, Debug, Default)]
enum Source {
    #[default]
    Queue,
    /// The same for a cursor that enters the rounds.
    LateQueue,
    Ranked(Rank),
    Ring(Turn),
}

/// One pass over the ranked cursors that have not been served since the previous pass began.
#[derive(Debug, Default)]
struct StarvationScan {
    started_at: Timestamp,
    /// The scheduler's, at `started_at`.
    ticket_count: u64,
    remaining_tickets: Range<u64>,
}

/// What a cursor has written in its turn.
#[derive(Clone, Copy, Debug)]
pub(super) struct TurnOutput {
    pub byte_count: usize,
    /// Whether more records are ready.
    pub has_more: bool,
    /// Whether the batch had no capacity for the rest of the turn.
    pub is_interrupted: bool,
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
    rounds: Rounds,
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
    /// Where the last cursor was popped from.
    source: Source,
    /// For each class: how far it is ahead of its share.
    virtual_times: [u64; 4],
}

/// Returns bytes per second. Until the first sweep, a large track must not count as the smallest.
fn get_rate(track: &Track) -> u64 {
    let rate = if track.rate == Rate::default() { Rate::TYPICAL } else { track.rate };
    rate.to_bytes_per_second() as u64
}

/// Like [`get_rate`], but for a track that may have a backlog and no new records.
#[inline]
fn get_drain_rate(now: Timestamp, track: &Track) -> u64 {
    let is_idle = track.log.get_last_write().is_some_and(|time| now >= time + IDLE_TRACK_TIMEOUT);
    let cached_bytes = if is_idle { track.log.count_allocated_bytes() as u64 } else { 0 };
    get_rate(track).max(cached_bytes / IDLE_TRACK_DRAIN_SECONDS)
}

impl Scheduler {
    /// Selects the cursors that are ranked in the next batch.
    #[inline]
    pub fn update_ranking(&mut self, now: Timestamp, is_limited_by_cpu: impl FnOnce() -> bool) {
        self.ranking = match self.saturated_at.is_some_and(|time| now >= time + RANKING_DELAY) {
            false => Ranking::None,
            true if !is_limited_by_cpu() => Ranking::All,
            true if self.rounds.is_slow(now) => Ranking::Rounds,
            true => Ranking::Late,
        };
        if self.ranking == Ranking::All {
            self.queues[Class::Live as usize].extend(self.rounds.drain());
        }
    }

    /// Returns whether new records queue their cursors, because their chunks would overtake the cursors that lag.
    #[inline]
    pub fn is_ranking(&self) -> bool {
        matches!(self.ranking, Ranking::All | Ranking::Rounds)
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

    /// Returns the bytes after which the cursor that was last popped yields. `get_wait` gives that of its next record.
    #[inline]
    pub fn start_turn(
        &mut self,
        now: Timestamp,
        class: Class,
        track: &Track,
        get_wait: impl FnOnce() -> Duration,
    ) -> usize {
        match (self.source, self.ranking) {
            (Source::Ring(turn), _) => self.rounds.count_free_bytes(turn, get_drain_rate(now, track)),
            (Source::Ranked(_), _) => RANKED_QUANTUM_BYTES,
            (_, Ranking::Rounds) => {
                self.source = Source::LateQueue;
                self.rounds.count_first_bytes(track.metadata.priority, get_rate(track))
            }
            // A join sends one record at a time, so that every first frame precedes any backlog.
            _ if class == Class::Join => 1,
            (_, Ranking::Late) if get_wait() >= MIN_LATE_WAIT => {
                self.source = Source::LateQueue;
                usize::MAX
            }
            _ => usize::MAX,
        }
    }

    /// Queues the cursor that was last popped again, if it needs another turn. Returns whether it does.
    #[inline]
    pub fn finish_turn(
        &mut self,
        now: Timestamp,
        class: Class,
        entry: EntryId,
        track: &Track,
        output: TurnOutput,
    ) -> bool {
        let TurnOutput { byte_count, has_more, is_interrupted } = output;
        match self.source {
            Source::Ring(turn) if is_interrupted => self.rounds.suspend_turn(turn, byte_count),
            Source::Ring(turn) => {
                let is_kept = has_more || (byte_count > 0 && self.ranking == Ranking::Rounds);
                self.rounds.finish_turn(now, turn, is_kept);
                return is_kept;
            }
            Source::LateQueue if has_more || byte_count > 0 => {
                self.rounds.push(now, track.metadata.priority, entry)
            }
            _ if !has_more => return false,
            Source::Ranked(rank) => self.advance_rank(now, rank, entry, byte_count, track),
            Source::Queue | Source::LateQueue => self.queues[class as usize].push_back(entry),
        }
        true
    }

    /// In an overload, a track's weight within its priority is the inverse square of its rate, so small tracks suffer last.
    fn advance_rank(
        &mut self,
        now: Timestamp,
        mut rank: Rank,
        entry: EntryId,
        byte_count: usize,
        track: &Track,
    ) {
        let rate = get_rate(track);
        let duration = Duration::from_micros(byte_count as u64 * 1_000_000 / rate);
        rank.rate_deadline = (rank.rate_deadline + duration).min(now + duration + RATE_TOLERANCE);
        if self.is_recovery_turn {
            rank.recovery_tag += byte_count as u64 * 1_000_000 / get_drain_rate(now, track);
        } else {
            rank.overload_tag.1 += byte_count as u128 * u128::from(rate).pow(2);
        }
        self.insert_ranked(rank, entry)
    }

    /// Returns whether the cursor that was last popped had a rank.
    #[inline]
    pub fn is_ranked_turn(&self) -> bool {
        matches!(self.source, Source::Ranked(_))
    }

    #[inline]
    pub fn is_ring_turn(&self) -> bool {
        matches!(self.source, Source::Ring(_))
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

    /// Returns whether the queue of `class` has the next turn.
    #[inline]
    fn is_queue_next(&self, class: Class) -> bool {
        !self.queues[class as usize].is_empty() && (class == Class::Join || self.by_ticket.is_empty())
    }

    /// [`Self::start_turn`] and [`Self::finish_turn`] must follow.
    #[inline]
    pub fn pop(&mut self, now: Timestamp, class: Class) -> Option<EntryId> {
        self.source = Source::Queue;
        if class == Class::Join || self.is_queue_next(class) {
            self.queues[class as usize].pop_front()
        } else if let Some(turn) = self.rounds.start_turn(now, class == Class::Backlog) {
            self.source = Source::Ring(turn);
            Some(turn.entry)
        } else {
            self.pop_ranked(now, class)
        }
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
        self.source = Source::Ranked(rank);
        match class {
            Class::Live if self.is_recovery_turn => self.recovery_tag = rank.recovery_tag,
            Class::Live => _ = self.start_tags.insert(rank.overload_tag.0, rank.overload_tag.1),
            _ => {}
        }
        self.by_rank.remove(&(rank.overload_tag, ticket));
        self.by_recovery_tag.remove(&(rank.recovery_tag, ticket));
        Some(entry)
    }

    /// Returns whether a cursor is ranked, or in the rounds.
    #[inline]
    pub fn has_ranked_cursors(&self) -> bool {
        !(self.by_ticket.is_empty() && self.rounds.is_empty())
    }

    /// Returns the next cursors that have had no turn for a while. Each is returned once in [`STARVATION_INTERVAL`].
    /// One that is in the rounds has the time since its last turn.
    pub fn poll_starved(
        &mut self,
        now: Timestamp,
    ) -> SmallVec<[(EntryId, Option<Duration>); PREFETCH_LENGTH]> {
        let (scan, max_length) = (&mut self.starvation_scan, PREFETCH_LENGTH.min(SLICE_LENGTH));
        let entries =
            std::iter::from_fn(|| self.rounds.poll_starved(now).map(|(entry, wait)| (entry, Some(wait))));
        let entries = SmallVec::from_iter(entries.take(max_length));
        if !entries.is_empty() {
            return entries;
        }
        if scan.remaining_tickets.is_empty() && now >= scan.started_at + STARVATION_INTERVAL {
            let remaining_tickets = 0..scan.ticket_count + 1;
            *scan = StarvationScan { started_at: now, ticket_count: self.ticket_count, remaining_tickets };
            self.rounds.restart_scan();
        }
        let mut cursors = self.by_ticket.range(scan.remaining_tickets.clone());
        let entries = cursors.by_ref().take(max_length).map(|(_, (_, entry))| (*entry, None)).collect();
        scan.remaining_tickets.start =
            cursors.next().map_or(scan.remaining_tickets.end, |(ticket, _)| *ticket);
        entries
    }

    /// Follows a batch that has left records queued. `sent_size` is that of [`BacklogTrend::update`].
    pub fn mark_saturated(&mut self, now: Timestamp, sent_size: u64) {
        self.saturated_at.get_or_insert(now);
        self.backlog_trend.update(now, sent_size);
    }

    /// Moves a slice of the cursors to where [`Ranking`] expects them.
    #[inline]
    pub fn rank_cursors<'a>(&mut self, now: Timestamp, get_track: impl Fn(EntryId) -> &'a Track) {
        if self.ranking == Ranking::All {
            for class in [Class::Live, Class::Backlog] {
                for _ in 0..SLICE_LENGTH {
                    let Some(entry) = self.queues[class as usize].pop_front() else { break };
                    self.insert_ranked(self.build_first_rank(now, get_track(entry)), entry);
                }
            }
        } else if self.has_ranked_cursors() {
            // The backlog's share of the bytes may be less than its joins need, and no `OVERDUE` names a cursor in its queue.
            for _ in 0..SLICE_LENGTH {
                let Some(entry) = (match self.by_ticket.is_empty() {
                    true => self.queues[Class::Backlog as usize].pop_front(),
                    false => self.pop_ranked(now, Class::Backlog),
                }) else {
                    break;
                };
                self.rounds.push(now, get_track(entry).metadata.priority, entry);
            }
        }
    }

    /// Iterates over the first `length` cursors of each queue, and of those that are ranked.
    pub fn iter_oldest(&self, length: usize) -> impl Iterator<Item = EntryId> {
        let queued = self.queues.iter().flat_map(move |queue| queue.iter().take(length).copied());
        let queued = queued.chain(self.chunks.iter().take(length).map(|(entry, _)| *entry));
        let queued = queued.chain(self.rounds.iter_oldest(length));
        queued.chain(self.by_ticket.values().take(length).map(|(_, entry)| *entry))
    }

    /// Lists the first cursors that get turns of `class` without a rank.
    pub fn list_next_turns(&self, now: Timestamp, class: Class) -> SmallVec<[EntryId; PREFETCH_LENGTH]> {
        match class == Class::Join || self.is_queue_next(class) {
            true => self.queues[class as usize].iter().copied().take(PREFETCH_LENGTH).collect(),
            false => self.rounds.iter_turns(now, class == Class::Backlog).take(PREFETCH_LENGTH).collect(),
        }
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
            Class::Live if !self.rounds.is_empty() => true,
            Class::Backlog if self.rounds.has_several_rings() => true,
            Class::Live | Class::Backlog if !self.by_rank.is_empty() => true,
            _ => !self.queues[*class as usize].is_empty(),
        });
        runnable.min_by_key(|class| self.virtual_times[*class as usize])
    }

    /// Records that the selected `class` has written `byte_count` bytes.
    pub fn charge_class(&mut self, class: Class, byte_count: usize) {
        let elapsed = self.virtual_times[class as usize];
        self.virtual_times = self.virtual_times.map(|time| time.saturating_sub(elapsed));
        let cost = if class == Class::Backlog && (!self.by_rank.is_empty() || self.is_ring_turn()) {
            OLDEST_CURSOR_COST
        } else if class == Class::Join && self.ranking == Ranking::Rounds {
            // No `OVERDUE` names a cursor that awaits its first turn.
            Class::Live.get_cost()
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
        self.ranking = Ranking::None;
        (self.virtual_times, self.waiting_bytes, self.saturated_at) = Default::default();
    }
}
