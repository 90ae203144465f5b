//! Measures the longest call into a relay whose cache reaches its limit.

use clap::Parser;
use trackmesh_proto::{Limits, RelayConfig};
use trackmesh_sim::{NodeConfig, World, millis, parse_path, seconds};

/// Writes one frame of 200 bytes a second to each track, and prints a Markdown table.
#[derive(Parser)]
struct Arguments {
    /// Number of tracks
    #[arg(long, default_value_t = 300_000)]
    tracks: usize,
    /// The relay's `cache_bytes` in MiB
    #[arg(long, default_value_t = 512)]
    cache_mib: usize,
    /// Never close a group, so that every cached record is protected
    #[arg(long)]
    open_groups: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let mut world = World::new(1);
    world.enable_profiling();
    let limits = Limits::default().with_cache_bytes(arguments.cache_mib << 20);
    let config = RelayConfig { limits, ..RelayConfig::new("relay".parse().expect("the id is valid")) };
    let relay = world.add_node(NodeConfig::Relay(config));
    let publisher = world.add_publisher("publisher", &[relay]);
    let tracks = Vec::from_iter((0..arguments.tracks).map(|index| {
        let path = parse_path(&format!("/league/match-{}/cam-{}/720p", index % 1_000, index / 1_000));
        world
            .update_publisher(publisher, |core, now| core.create_track(now, path))
            .expect("the path is valid")
    }));
    world.run_for(seconds(2));
    world.take_longest_call(relay);

    println!("| Second | Peak cache, MiB | Total, ms | Longest call, ms |\n|--:|--:|--:|--:|");
    for second in 0..10 {
        let (old_time, mut peak_bytes) = (world.get_run_time(relay), 0);
        let is_group_start = second == 0 || !arguments.open_groups;
        for chunk in tracks.chunks(tracks.len().div_ceil(1_000)) {
            for track in chunk {
                world
                    .update_publisher(publisher, |core, now| {
                        core.write_frame(now, *track, is_group_start, &[0; 200])
                    })
                    .expect("no track ends");
            }
            world.run_for(millis(1));
            peak_bytes = peak_bytes.max(world.get_metrics(relay).gauges["cache_bytes"]);
        }
        let times = [world.get_run_time(relay) - old_time, world.take_longest_call(relay)];
        let [total, longest] = times.map(|time| time.as_secs_f64() * 1e3);
        println!("| {second} | {} | {total:.0} | {longest:.1} |", peak_bytes.div_ceil(1 << 20));
    }
}
