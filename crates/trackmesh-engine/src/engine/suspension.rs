//! Restores the time that a subscriber's clock has omitted while its host was suspended (L6).

use std::collections::VecDeque;
use std::time::Duration;

use super::{Engine, Role};
use crate::session::HeartbeatNeed;
use crate::slot::Slot;
use crate::{OriginId, Timestamp};

/// Exceeds the number of relays that one client uses.
const MAX_RELAY_CLOCKS: usize = 16;
/// Bounds the effect of one `CLOCK`. It exceeds the lifetime of every record and tombstone.
const MAX_CORRECTION: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Default)]
pub(super) struct ClockCorrection {
    /// What is added to the driver's time.
    pub offset: Duration,
    /// The last `CLOCK` of each relay process, newest first.
    readings: VecDeque<ClockReading>,
}

#[derive(Clone, Copy, Debug)]
struct ClockReading {
    origin: OriginId,
    time_ms: u64,
    /// The earliest local time at which the relay's clock can have been `time_ms`.
    written_after: Timestamp,
    /// By how much that time may be too early.
    max_error: Duration,
}

impl<R: Role> Engine<R> {
    /// Lists the engine's own allocations that input on the session in `slot` accesses.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList, slot: Slot) {
        self.node.sessions.list_hot_memory(list, slot);
        self.node.context.timer_table.list_hot_memory(list);
        self.check_schedule.list_hot_memory(list);
        list.add_queue(&self.clock_correction.readings, 0);
    }

    /// Advances the clock if the relay in `slot`, whose clock is at `time_ms`, has run for longer than this process
    /// since its last `CLOCK` on any session.
    pub(super) fn correct_suspension(&mut self, slot: Slot, time_ms: u64) {
        let (session, context) = (&self.node.sessions[slot], &mut self.node.context);
        let Some(origin) = session.get_peer().origin.filter(|_| R::CORRECTS_SUSPENSIONS) else { return };
        let readings = &mut self.clock_correction.readings;
        let index = readings.iter().position(|reading| reading.origin == origin);
        let (previous_time, elapsed, max_error) =
            index.and_then(|index| readings.remove(index)).map_or_else(Default::default, |previous| {
                (
                    previous.written_after,
                    Duration::from_millis(time_ms.saturating_sub(previous.time_ms)),
                    previous.max_error,
                )
            });
        let omitted_time = (previous_time + elapsed).duration_since(context.now);
        // Too great a correction only makes more groups due.
        let correction = match omitted_time > context.timers.heartbeat_interval {
            true => omitted_time.min(MAX_CORRECTION) + max_error,
            false => Duration::ZERO,
        };
        // Stale input has no recent round trip, so the previous bound carries over, less the greatest slew.
        let written_after =
            session.link_delay.written_after.max(previous_time + elapsed.min(MAX_CORRECTION) / 8 * 7);
        readings.truncate(MAX_RELAY_CLOCKS - 1);
        // It is up to two heartbeats early, and by the time for which this end may have sent none.
        let max_silence = match session.heartbeats.peer_request {
            request if request < HeartbeatNeed::Idle.to_interval(&context.timers) => request,
            _ => HeartbeatNeed::Cleanup.to_interval(&context.timers),
        };
        let max_error = 2 * context.timers.heartbeat_interval + max_silence;
        readings.push_front(ClockReading { origin, time_ms, written_after, max_error });
        if !correction.is_zero() {
            context.now = context.now + correction;
            self.clock_correction.offset += correction;
            self.discount_local_stall(correction);
        }
    }
}
