//! The physical limits of P1. Nothing else excuses a lost frame.

use std::collections::HashMap;

use super::interest::Subscription;
use super::{Evidence, RETENTION, SCHEDULING_TOLERANCE};
use crate::payload::FrameId;
use crate::plan::{Node, Seconds};

/// The end of a break is detected only by a retry, so a record may expire for this long afterwards.
const RETRY_INTERVAL: Seconds = 1.0;
/// The share of a link's bit rate that is counted on for payload.
const PAYLOAD_SHARE: f64 = 0.9;
/// Paths whose queue is longer than this have no spare capacity.
const MAX_QUEUE_DELAY: Seconds = RETENTION / 2.0;
/// The longest publication time that a switch may leave without a frame of any source.
const MAX_SWITCH_DURATION: Seconds = 1.0 + SCHEDULING_TOLERANCE;

pub struct Physics<'a> {
    evidence: &'a Evidence<'a>,
    /// Keyed by publisher and subscriber, and computed on first use.
    queue_delays: HashMap<(usize, usize), HashMap<FrameId, Seconds>>,
}

impl<'a> Physics<'a> {
    pub fn new(evidence: &'a Evidence<'a>) -> Self {
        Self { evidence, queue_delays: HashMap::new() }
    }

    /// Returns whether no physical limit kept `frame` from the subscriber.
    pub fn is_deliverable(&mut self, subscription: &Subscription, frame: FrameId) -> bool {
        let evidence = self.evidence;
        let subscriber = subscription.subscriber;
        let publisher = evidence.get_publisher(frame);
        let send_time = evidence.history.publications[frame.publication].frame_times[frame.index];
        let queue_delays = self.queue_delays.entry((publisher, subscriber));
        let queue_delay =
            queue_delays.or_insert_with(|| compute_queue_delays(evidence, publisher, subscriber))[&frame];

        let has_room = evidence.plan.publications[frame.publication].on_time_from.is_some();
        let queue_delay = if has_room { 0.0 } else { queue_delay };
        let has_requested_skips = evidence.plan.subscribers[subscriber].max_lag_ms.is_some();
        !has_requested_skips
            && queue_delay <= MAX_QUEUE_DELAY
            && has_live_path(evidence, subscription, publisher, send_time, queue_delay)
            && !is_other_source_selected(evidence, subscription, frame)
    }
}

/// Returns whether a path lasted long enough, before a record expired or died with its publisher.
///
/// A publisher that exits by itself never counts as dead: it must not leave before its records are safe.
fn has_live_path(
    evidence: &Evidence,
    subscription: &Subscription,
    publisher: usize,
    send_time: Seconds,
    queue_delay: Seconds,
) -> bool {
    let (publisher, subscriber) = (Node::Publisher(publisher), Node::Subscriber(subscription.subscriber));
    let departure_time = send_time.max(subscription.period.start) + queue_delay + SCHEDULING_TOLERANCE;
    let expiry_time = send_time + RETENTION - RETRY_INTERVAL - SCHEDULING_TOLERANCE;
    let is_reachable_from = |source, deadline: Seconds| {
        let connectivity = evidence.get_connectivity(source, subscriber);
        connectivity.live_times.overlaps(departure_time + connectivity.delay..deadline.min(expiry_time))
    };
    // A record also outlives its publisher in the relay that took it, which may be any in the list.
    is_reachable_from(publisher, expiry_time)
        || evidence.plan.list_links(publisher).all(|(_, link)| {
            let relay = Node::Relay(link.relay);
            let upload = evidence.get_connectivity(publisher, relay).live_times.find_range(send_time);
            let uptime = evidence.network.get_running_times(relay).find_range(send_time);
            upload.is_some_and(|upload| upload.end > departure_time + link.round_trip / 2.0)
                && uptime.is_some_and(|uptime| is_reachable_from(relay, uptime.end))
        })
}

/// Returns whether the subscriber got a frame of another publisher that was current at about the time of `frame`.
pub fn is_other_source_selected(evidence: &Evidence, subscription: &Subscription, frame: FrameId) -> bool {
    let publisher = evidence.get_publisher(frame);
    let send_time = evidence.history.publications[frame.publication].frame_times[frame.index];
    subscription.list_frames().any(|(_, frame)| {
        let frame_interval = 1.0 / evidence.plan.publications[frame.publication].format.frame_rate;
        let period = -MAX_SWITCH_DURATION..frame_interval.max(MAX_SWITCH_DURATION);
        evidence.history.get_send_time(frame).is_some_and(|time| period.contains(&(send_time - time)))
            && evidence.get_publisher(frame) != publisher
    })
}

/// Passes every frame of the run through one queue that has the capacity of all paths together.
///
/// No promise fixes the order among tracks, so each frame gets the longest delay of its busy period.
fn compute_queue_delays(
    evidence: &Evidence,
    publisher: usize,
    subscriber: usize,
) -> HashMap<FrameId, Seconds> {
    let bit_rate =
        evidence.get_connectivity(Node::Publisher(publisher), Node::Subscriber(subscriber)).bit_rate;
    let mut frames = Vec::new();
    for (publication, record) in evidence.history.publications.iter().enumerate() {
        frames.extend(
            record
                .frame_times
                .iter()
                .enumerate()
                .map(|(index, &time)| (time, FrameId { publication, index })),
        );
    }
    frames.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut idle_time = Seconds::NEG_INFINITY;
    // Each entry is a frame, its delay, and whether it found the queue busy.
    let mut entries = Vec::new();
    for (send_time, frame) in frames {
        let is_busy = idle_time > send_time;
        let bit_count = 8 * evidence.plan.publications[frame.publication].format.frame_bytes;
        idle_time = idle_time.max(send_time) + bit_count as f64 / (bit_rate * PAYLOAD_SHARE);
        entries.push((frame, idle_time - send_time, is_busy));
    }
    let queue_delays = entries.chunk_by(|_, &(.., is_busy)| is_busy).flat_map(|busy_period| {
        let max_delay = busy_period.iter().map(|&(_, delay, _)| delay).fold(0.0, f64::max);
        busy_period.iter().map(move |&(frame, ..)| (frame, max_delay))
    });
    queue_delays.collect()
}
