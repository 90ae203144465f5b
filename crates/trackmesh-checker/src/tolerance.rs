//! Every tolerance of the checker, with its reason. They assume relays with default settings.

use trackmesh_trace::{MILLISECOND, Micros, SECOND};

/// How long a frame, a marker or the stop of a removed prefix may be outstanding without a fault.
/// It is the bound that P3 states for an edit to reach the origin.
pub(crate) const DELIVERY_TIMEOUT: Micros = 2 * SECOND;
/// The same near a fault on the path. L4 bounds close timeout + redial + convergence by half of retention.
pub(crate) const RECOVERY_TIMEOUT: Micros = RETENTION / 2;
/// How long a frame may be overdue before the subscriber is told, or gets another source.
pub(crate) const NOTICE_TIMEOUT: Micros = 3 * SECOND;
/// The longest publication time that a switch may leave without a frame or a notice.
pub(crate) const MAX_SWITCH_DURATION: Micros = SECOND;
/// How long routes and interest take to spread, apart from link delay.
pub(crate) const CONVERGENCE_TIME: Micros = 500 * MILLISECOND;
/// From the end of a break to the fetch of what it held back: a redial interval and convergence.
pub(crate) const RECONNECT_TIMEOUT: Micros = SECOND + CONVERGENCE_TIME;
/// How long a publisher keeps a frame.
pub(crate) const RETENTION: Micros = 10 * SECOND;
/// Round trips that are added to each timeout on a mesh with link delay: TCP, TLS, edit and fetch.
pub(crate) const RECOVERY_ROUND_TRIPS: u64 = 4;
/// Events of different processes that are closer than this have no certain order, because of
/// clock offsets between hosts and the replayer's schedule lag.
pub(crate) const ORDER_TOLERANCE: Micros = 100 * MILLISECOND;
/// The share of a link's capacity that is available to frames; the rest is for packet headers and control.
pub(crate) const USABLE_CAPACITY: f64 = 0.9;
/// Bytes that a frame may cost beside its payload: a record header and a TLS record of its own.
pub(crate) const FRAME_OVERHEAD_BYTES: f64 = 32.0;
/// An open group above this size cannot be joined (D1), so a join may start with a gap.
pub(crate) const MAX_GROUP_BYTES: f64 = 64e6;
