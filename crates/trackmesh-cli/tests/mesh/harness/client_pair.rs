//! Steady traffic that a fault must not disturb.

use nix::sys::signal::Signal;

use super::{JsonSubscriber, Process, Relay, spawn_synthetic_publisher};

pub const TRACKS: [&str; 2] = ["/league/match-17/cam-1/720p", "/league/match-17/cam-2/720p"];

/// A publisher of `TRACKS`, and a subscriber that is receiving them.
pub struct Clients {
    pub publisher: Process,
    pub subscriber: JsonSubscriber,
}

impl Clients {
    pub fn start(publisher_relays: &[&Relay], subscriber_relays: &[&Relay]) -> Self {
        Self::start_with_flags(publisher_relays, subscriber_relays, &[])
    }

    pub fn start_with_flags(
        publisher_relays: &[&Relay],
        subscriber_relays: &[&Relay],
        flags: &[&str],
    ) -> Self {
        let publisher = spawn_synthetic_publisher(publisher_relays, &[&TRACKS, flags].concat());
        let mut subscriber =
            JsonSubscriber::spawn(subscriber_relays, &[&["/league", "--name", "viewer"], flags].concat());
        subscriber.wait_for_frames(&TRACKS);
        Self { publisher, subscriber }
    }

    /// Ends the tracks, and asserts that every frame up to each end arrived exactly once.
    pub fn assert_lossless_delivery(&mut self) {
        self.subscriber.apply_interest(&["/league"]);
        self.subscriber.wait_for_frames(&TRACKS);
        self.publisher.send_signal(Signal::SIGTERM);
        self.publisher.wait_for_exit().assert_success();
        for _ in TRACKS {
            assert_eq!(self.subscriber.wait_for_event("track_ended")["reason"], "finished");
        }
        TRACKS.iter().for_each(|track| self.subscriber.history.assert_continuous(track));
    }
}
