//! What a [`super::DialPolicy`] and its driver tell each other.

use std::time::Duration;

use crate::CloseReason;

/// An instruction to the driver.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum DialAction {
    /// Start an attempt: name resolution, the TCP handshake and any TLS handshake.
    Connect { target: usize },
    /// Drop the attempt, which has failed by having no result within `timeout`.
    TimeOut { target: usize, timeout: Duration },
    /// Open a session on the attempt's connection.
    OpenSession { target: usize },
    /// Log that an attempt has failed. Another follows.
    ReportFailure,
    /// Call `handle_precondition_met` once the condition holds, which may be at once.
    Await(Precondition),
    /// Stop dialling. No other action follows.
    Stop(StopReason),
}

/// Why an attempt failed before its timeout.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum ConnectFailure {
    /// The host answered, and has no listener on the port.
    ClosedPort,
    Other,
}

/// What must hold before the next attempt starts.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Precondition {
    /// The client reads its input. A handshake cannot complete while input is paused.
    InputResumed,
    /// The relay has no session with the peer whose session has just closed as a duplicate.
    PeerUnlinked,
}

/// Why dialling has ended.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum StopReason {
    /// The first attempt on every target failed.
    Unreachable,
    /// Another session would close for the same reason: a client's refusal, or a relay's self-dial.
    Refused(CloseReason),
}
