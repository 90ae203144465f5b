//! Measures the CPU time of each kind of node while paths have many idle epochs.

use std::time::{Duration, Instant};

use clap::Parser;
use trackmesh_sim::{LinkConfig, World, millis, parse_path, parse_prefixes, seconds};

/// Prints a Markdown table. Each cell is the total time and the longest call, in milliseconds.
#[derive(Parser)]
struct Arguments {
    /// Number of paths
    #[arg(long, default_value_t = 1)]
    paths: usize,
    /// Epochs of each path at each origin, which start and end 1 ms apart
    #[arg(long, default_value_t = 1_024)]
    epochs: usize,
    /// Number of origins, each with one publisher
    #[arg(long, default_value_t = 1)]
    origins: usize,
    /// Leave the subscriber without interest
    #[arg(long)]
    watch_only: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let world = &mut World::new(1);
    world.enable_profiling();
    let edge = world.add_relay("edge");
    let sources = Vec::from_iter((0..arguments.origins).map(|index| {
        let origin = world.add_relay(&format!("origin-{index}"));
        world.add_link(edge, origin, LinkConfig::default());
        (world.add_publisher("publisher", &[origin]), origin)
    }));
    let (subscriber, watcher) =
        (world.add_subscriber("subscriber", &[edge]), world.add_watcher("watcher", &[edge]));
    if !arguments.watch_only {
        world.update_subscriber(subscriber, |core, now| core.set_interest(now, parse_prefixes(&["/"])));
    }
    world.update_watcher(watcher, |core, now| core.set_interest(now, parse_prefixes(&["/"])));
    world.run_for(seconds(2));

    println!("| Phase | Publisher | Origin | Edge | Subscriber | Watcher |\n|---|--:|--:|--:|--:|--:|");
    let nodes = [sources[0].0, sources[0].1, edge, subscriber, watcher];
    let mut measure_phase = |name: &str, run_phase: &mut dyn FnMut(&mut World)| {
        let old_times = nodes.map(|node| (node, world.get_run_time(node)));
        run_phase(world);
        while world.poll_observation().is_some() {}
        let cells = old_times.map(|(node, old_time)| {
            let times = [world.get_run_time(node) - old_time, world.take_longest_call(node)];
            times.map(|time| format!("{:.1}", time.as_secs_f64() * 1e3)).join(" / ")
        });
        println!("| {name} | {} |", cells.join(" | "));
    };
    let paths = Vec::from_iter(
        (0..arguments.paths).map(|index| parse_path(&format!("/league/match/cam-{index}/720p"))),
    );
    let (mut tracks, mut creation_time) = (Vec::new(), Duration::ZERO);
    measure_phase("start, then 6 s", &mut |world| {
        for _ in 0..arguments.epochs {
            let start = Instant::now();
            for (publisher, _) in &sources {
                world.update_publisher(*publisher, |core, now| {
                    let handles = paths.iter().map(|path| core.create_track(now, path.clone()));
                    tracks.extend(
                        handles.map(|track| (*publisher, track.expect("`--epochs` is within the limit"))),
                    );
                });
            }
            creation_time += start.elapsed();
            world.run_for(millis(1));
        }
        world.run_for(seconds(6));
    });
    measure_phase("idle for 1 s", &mut |world| world.run_for(seconds(1)));
    measure_phase("end, then 25 s", &mut |world| {
        for chunk in tracks.chunks(arguments.paths * arguments.origins) {
            for (publisher, track) in chunk {
                world
                    .update_publisher(*publisher, |core, now| core.end_track(now, *track))
                    .expect("it is live");
            }
            world.run_for(millis(1));
        }
        world.run_for(seconds(25));
    });
    println!("\n`create_track` took {creation_time:.1?} in total.");
}
