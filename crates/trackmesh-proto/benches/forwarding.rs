//! Measures the relay state machine's time per frame, which is the part that threads cannot share.

use std::time::{Duration, Instant};

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::*;

const FRAME_COUNT: usize = 3_000_000;

struct Harness {
    now: Timestamp,
    relay: RelayCore,
    relay_time: Duration,
}

impl Harness {
    fn connect(&mut self, client: &mut impl Endpoint) -> [SessionId; 2] {
        let options = SessionOptions { credential: Credential::Trusted, ..Default::default() };
        [
            client.open_session(self.now, SessionOptions { is_dialler: true, ..options.clone() }),
            self.relay.open_session(self.now, options),
        ]
    }

    /// Moves bytes both ways between `client` and the relay's `session` until neither has any.
    fn exchange_bytes(&mut self, client: &mut impl Endpoint, [client_session, session]: [SessionId; 2]) {
        let mut batch = Vec::with_capacity(2 * MAX_BATCH_BYTES);
        loop {
            batch.clear();
            client.poll_output(self.now, client_session, &mut batch, MAX_BATCH_BYTES);
            let (start, had_input) = (Instant::now(), !batch.is_empty());
            self.relay.handle_input(self.now, session, &batch);
            batch.clear();
            self.relay.handle_timeout(self.now);
            self.relay.poll_output(self.now, session, &mut batch, MAX_BATCH_BYTES);
            self.relay_time += start.elapsed();
            client.handle_input(self.now, client_session, &batch);
            client.handle_timeout(self.now);
            if !had_input && batch.is_empty() {
                return;
            }
        }
    }
}

fn measure_frame_time(track_count: usize) -> Duration {
    let now = Timestamp::ZERO;
    let relay = RelayCore::new(now, RelayConfig::new("relay".parse().unwrap()), 1);
    let mut harness = Harness { now, relay, relay_time: Duration::ZERO };
    let mut publisher = PublisherCore::new(now, ClientConfig::default(), 2);
    let mut subscriber = SubscriberCore::new(now, ClientConfig::default());
    let (publisher_sessions, subscriber_sessions) =
        (harness.connect(&mut publisher), harness.connect(&mut subscriber));
    subscriber.set_interest(now, PrefixSet::all());
    let paths = (0..track_count).map(|index| format!("/league/match-{}/cam-{}/720p", index / 60, index % 60));
    let mut tracks: Vec<_> =
        paths.map(|path| publisher.create_track(now, path.parse().unwrap()).unwrap()).collect();
    fastrand::Rng::with_seed(3).shuffle(&mut tracks);
    let mut delivered_count = 0;
    for (index, track) in tracks.iter().cycle().take(FRAME_COUNT).enumerate() {
        publisher
            .write_frame(harness.now, *track, (index / track_count).is_multiple_of(30), &[0; 200])
            .unwrap();
        if (index + 1).is_multiple_of(250) {
            harness.now = harness.now + Duration::from_micros(2500);
            harness.exchange_bytes(&mut publisher, publisher_sessions);
            harness.exchange_bytes(&mut subscriber, subscriber_sessions);
            delivered_count += std::iter::from_fn(|| subscriber.poll_event())
                .filter(|event| matches!(event, Event::Frame(_)))
                .count();
        }
        if index == FRAME_COUNT / 2 {
            // The cache has reached its steady size.
            harness.relay_time = Duration::ZERO;
        }
    }
    assert_eq!(delivered_count, FRAME_COUNT);
    harness.relay_time / (FRAME_COUNT / 2) as u32
}

fn main() {
    for track_count in [100, 3_000, 30_000] {
        println!("{track_count} tracks, 100,000 frames/s: {:?} per frame", measure_frame_time(track_count));
    }
}
