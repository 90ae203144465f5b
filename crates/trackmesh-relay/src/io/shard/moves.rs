//! Moving sessions to other shards. The source's thread does that in an exclusive section, between two rounds, so a
//! session is never without a thread and no byte can overtake another.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use trackmesh_proto::Timestamp;
use trackmesh_transport::read_clock;

use super::{Command, Shard, ShardHandle};
use crate::io::relay_state::{RelayState, SharedState};

/// A section moves no further session after this time.
const MAX_MOVE_DURATION: Duration = Duration::from_millis(1);
/// This many sessions of a shard may wait for their targets to index their cursors.
const MAX_STARTED_MOVE_COUNT: usize = 32;
/// The time between two sections of moves, as a multiple of the duration of the first. Moves that are not urgent must not
/// cause the overload that they are to prevent.
const MOVE_PAUSE_RATIO: u32 = 30;
const URGENT_MOVE_PAUSE_RATIO: u32 = 2;
/// The targets need at least this long for what a section has given them.
const MIN_MOVE_PAUSE: Duration = Duration::from_millis(1);

/// The selected sessions go to the `targets` in turn.
#[derive(Clone, Debug)]
pub struct MoveOrder {
    pub selection: Selection,
    pub targets: RangeInclusive<usize>,
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Selection {
    All,
    /// Sessions that make this share of the shard's load.
    Fraction(f64),
    /// The sessions that mainly supply records.
    Suppliers,
    /// The sessions that mainly read them.
    Readers,
}

impl ShardHandle {
    pub fn order_move(&self, order: MoveOrder) {
        self.pending_order_count.fetch_add(1, Relaxed);
        self.commands.push(Command::Move(order));
        self.notifier.notify();
    }

    pub fn is_moving(&self) -> bool {
        self.pending_order_count.load(Relaxed) > 0
    }
}

impl Shard {
    pub(super) fn select_sessions(
        &mut self,
        now: Timestamp,
        MoveOrder { selection, targets, is_urgent }: MoveOrder,
    ) {
        let entries = self.entries.values().filter(|entry| !entry.is_selected);
        let costs = entries.map(|entry| entry.socket.cost.get_cost(now));
        let mut remaining_cost = match selection {
            Selection::Fraction(fraction) => (costs.sum::<u64>() as f64 * fraction).round() as u64,
            _ => u64::MAX,
        };
        let mut targets = targets.cycle();
        for (id, entry) in self.entries.iter_mut().filter(|(_, entry)| !entry.is_selected) {
            let cost = entry.socket.cost.get_cost(now);
            entry.is_selected = match selection {
                Selection::All => true,
                Selection::Fraction(_) => cost <= remaining_cost && now >= entry.next_move_at,
                Selection::Suppliers => entry.socket.cost.is_supplier(now),
                Selection::Readers => entry.socket.cost.is_reader(now),
            };
            if entry.is_selected {
                remaining_cost -= cost;
                self.moves.push_back((*id, targets.next().expect("`targets` is not empty")));
            }
        }
        self.order_count += 1;
        self.is_move_urgent |= is_urgent;
        self.finish_orders();
    }

    pub(super) fn cancel_moves(&mut self) {
        for (id, _) in self.moves.drain(..) {
            self.entries.entry(id).and_modify(|entry| entry.is_selected = false);
        }
        self.finish_orders();
    }

    /// Returns when [`Self::move_sessions`] is next due.
    pub fn get_move_time(&self, shared: &SharedState) -> Timestamp {
        if self.moves.is_empty() || !self.input.is_empty() {
            return Timestamp::MAX;
        }
        let (end, duration) = *shared.last_move_section.lock();
        let ratio = if self.is_move_urgent { URGENT_MOVE_PAUSE_RATIO } else { MOVE_PAUSE_RATIO };
        end + (duration.min(4 * MAX_MOVE_DURATION) * ratio).max(MIN_MOVE_PAUSE)
    }

    /// Runs a section of moves if one is due, and the endpoint has had all input. Call it after [`Self::write_output`].
    pub fn move_sessions(&mut self, shared: &SharedState) {
        if read_clock() < self.get_move_time(shared) {
            return;
        }
        self.write_batches(read_clock(), 0);
        let requested_at = read_clock();
        // Other shards wait for this attempt.
        *shared.last_move_section.lock() = (requested_at, MAX_MOVE_DURATION);
        if let Some(state) = shared
            .lock
            .try_lock_exclusive(*self.move_blocked_at.get_or_insert(requested_at), shared.get_step_timeout())
        {
            self.move_blocked_at = None;
            shared.run_section(state, |state, now| self.move_selected_sessions(now, state));
        }
        let now = read_clock();
        *shared.last_move_section.lock() = (now, now.duration_since(requested_at));
    }

    fn move_selected_sessions(&mut self, mut now: Timestamp, state: &mut RelayState) {
        let deadline = now + MAX_MOVE_DURATION;
        let mut index = 0;
        while now < deadline
            && index < MAX_STARTED_MOVE_COUNT
            && let Some(&(id, target)) = self.moves.get(index)
        {
            if !state.is_open(id) {
                // A closed session stays for its `Close`.
                self.moves.remove(index);
            } else if state.try_move_session(now, id, target) {
                self.moves.remove(index);
                state.move_socket(id, self.remove_socket(id), target);
            } else {
                index += 1;
            }
            now = read_clock();
        }
        self.finish_orders();
    }

    fn finish_orders(&mut self) {
        if self.moves.is_empty() {
            (self.is_move_urgent, self.move_blocked_at) = (false, None);
            self.handle.pending_order_count.fetch_sub(std::mem::take(&mut self.order_count), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use trackmesh_proto::{RelayConfig, RelayCore, SessionId};
    use trackmesh_transport::Connection;

    use super::*;
    use crate::io::poller::Poller;
    use crate::io::shard::{Deferral, Socket};

    /// Under overload, sessions that kept moving would never reach the front of a queue.
    #[test]
    fn session_that_has_moved_is_not_selected_before_its_first_turn() {
        let (listener, poller) = (TcpListener::bind("127.0.0.1:0").unwrap(), Poller::new().unwrap());
        let mut shard = Shard::new(1, &poller).unwrap();
        let mut core = RelayCore::new(read_clock(), RelayConfig::new("r0".parse().unwrap()), 1);
        for id in (0..20).map(SessionId) {
            let connection =
                Connection::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap(), None);
            shard.handle.commands.push(Command::Insert(id, Socket::new(connection, false)));
        }
        let count_selected = |shard: &mut Shard| {
            shard.handle.order_move(MoveOrder {
                selection: Selection::Fraction(0.5),
                targets: 2..=2,
                is_urgent: false,
            });
            shard.read_input(read_clock() + Duration::from_secs(10));
            shard.moves.len()
        };

        assert_eq!(count_selected(&mut shard), 0);
        while shard.has_endpoint_work() {
            shard.run_endpoint(&mut core, |_| false);
            shard.write_output(Deferral::None);
        }
        assert_eq!(count_selected(&mut shard), 10);
        shard.handle.commands.push(Command::CancelMoves);
        assert_eq!(count_selected(&mut shard), 10);
    }
}
