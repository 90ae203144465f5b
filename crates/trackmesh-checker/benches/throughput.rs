//! Times the generator, the parser and the checker on a full-scale match night, on one core.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trackmesh_checker::{Checker, Event, PartialReport, SubscriberChecker};
use trackmesh_trace::generate::{Options, Scenario, generate_trace};
use trackmesh_trace::path::build_prefixes;
use trackmesh_trace::{Publication, Trace};

/// One thread's share of 20,000 subscribers on 32 cores.
const SUBSCRIBER_COUNT: usize = 625;
const TRACKS_PER_SUBSCRIBER: usize = 15;
const FRAMES_PER_TRACK: u64 = 1_000;

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options {
        relays: Some(2_000),
        tracks: Some(300_000),
        subscribers: Some(20_000),
        duration: Some(Duration::from_secs(90)),
        publish_rate: 10_000_000,
        link_delay: true,
        ..Options::new(Scenario::MatchNight)
    };
    let (trace, mut text) = (time_step("generate", || generate_trace(&options))?, Vec::new());
    time_step("write", || trace.write(&mut text))?;
    let trace =
        Arc::new(time_step(&format!("read {} MB", text.len() / 1_000_000), || Trace::read(&text[..]))?);
    let checker = time_step("index the trace", || Checker::new(trace.clone()));

    let is_long = |publication: &&Publication| publication.frame_count >= FRAMES_PER_TRACK;
    let publications: Vec<&Publication> = trace.publications.iter().filter(is_long).collect();
    let mut subscribers = Vec::new();
    for (index, publications) in publications.chunks(TRACKS_PER_SUBSCRIBER).take(SUBSCRIBER_COUNT).enumerate()
    {
        let mut subscriber = SubscriberChecker::new(&checker, index);
        let paths: Vec<&str> = publications.iter().map(|publication| &*publication.track).collect();
        subscriber.record_edit(0, &build_prefixes(paths.iter().copied().map(Arc::from).collect()));
        subscriber.record_event(0, Event::EditApplied { prefixes: &paths });
        paths.iter().for_each(|track| {
            subscriber.record_event(0, Event::TrackStarted { track, epoch: 0, group: 0, frame: 0 })
        });
        subscribers.push((subscriber, publications));
    }
    let frame_count = (SUBSCRIBER_COUNT * TRACKS_PER_SUBSCRIBER) as u64 * FRAMES_PER_TRACK;
    time_step(&format!("make and check {frame_count} frames"), || deliver_frames(&mut subscribers));

    let mut report = PartialReport::default();
    subscribers.iter_mut().for_each(|(subscriber, _)| report.merge(subscriber.take_report()));
    assert_eq!((report.frames_delivered, report.count_violations()), (frame_count, 0));
    Ok(())
}

fn deliver_frames(subscribers: &mut [(SubscriberChecker, &[&Publication])]) {
    let mut payload = Vec::new();
    for frame_number in 0..FRAMES_PER_TRACK {
        for (subscriber, publications) in subscribers.iter_mut() {
            for publication @ Publication { track, format, .. } in publications.iter() {
                publication.write_payload(frame_number, &mut payload);
                let (group, index) = (frame_number / format.group_frames, frame_number % format.group_frames);
                let now = publication.get_frame_time(frame_number) + frame_number * 7_919 % 20_000;
                subscriber
                    .record_event(now, Event::Frame { track, epoch: 0, group, index, payload: &payload });
            }
        }
    }
}

fn time_step<T>(name: &str, run_step: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = run_step();
    println!("{name}: {:.2?}", start.elapsed());
    result
}
