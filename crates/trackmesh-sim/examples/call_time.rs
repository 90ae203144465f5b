//! Measures the longest call into each relay of a diamond whose links carry every route. A relay
//! serves no other session during a call.

use clap::Parser;
use trackmesh_proto::{Event, Limits};
use trackmesh_sim::oracle::mesh::check_agreement;
use trackmesh_sim::{CheckResult, LinkConfig, Observation, World, parse_path, parse_prefixes, seconds};

/// Applies one edit or fault after another, and prints a Markdown table.
#[derive(Parser)]
struct Arguments {
    /// Number of tracks
    #[arg(long, default_value_t = 300_000)]
    tracks: usize,
}

fn main() -> CheckResult {
    let track_count = Arguments::parse().tracks;
    let mut world = World::new(1);
    world.enable_profiling();
    let relays @ [origin, primary, backup, core, edge] =
        ["origin", "primary", "backup", "core", "edge"].map(|id| world.add_relay(id));
    for (transit, cost) in [(primary, 10), (backup, 20)] {
        let link = LinkConfig { cost: Some(cost), ..LinkConfig::default() };
        [origin, core].into_iter().for_each(|relay| world.add_link(transit, relay, link));
    }
    world.add_link(edge, core, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    let watcher = world.add_watcher("watcher", &[origin]);
    let tracks = Vec::from_iter((0..track_count).map(|index| {
        let path = parse_path(&format!("/league/match-{}/cam-{}/720p", index % 1_000, index / 1_000));
        world
            .update_publisher(publisher, |core, now| core.create_track(now, path))
            .expect("the path is valid")
    }));

    println!("| Event | Frames | Origin, ms | Primary, ms | Backup, ms | Core, ms | Edge, ms |");
    println!("|---|--:|--:|--:|--:|--:|--:|");
    let mut measure_event = |name: &str, apply_event: &dyn Fn(&mut World)| {
        apply_event(&mut world);
        for track in if world.has_process(publisher) { &tracks[..] } else { &[] } {
            world
                .update_publisher(publisher, |core, now| core.write_frame(now, *track, true, &[0; 20]))
                .expect("no track ends");
        }
        world.run_for(seconds(6));
        let frame_count = std::iter::from_fn(|| world.poll_observation())
            .filter(|(_, observation)| matches!(observation, Observation::Subscriber(Event::Frame(_))))
            .count();
        let times = relays.map(|relay| format!("{:.1}", world.take_longest_call(relay).as_secs_f64() * 1e3));
        println!("| {name} | {frame_count} | {} |", times.join(" | "));
        check_agreement(&world)
    };
    let set_interest = |world: &mut World, prefixes: &[&str]| {
        world.update_subscriber(subscriber, |core, now| core.set_interest(now, parse_prefixes(prefixes)));
    };
    measure_event("first listing", &|world| set_interest(world, &["/league"]))?;
    measure_event("no fault", &|_| {})?;
    measure_event("narrow", &|world| set_interest(world, &["/league/match-0"]))?;
    measure_event("widen", &|world| set_interest(world, &["/league"]))?;
    measure_event("primary crash", &|world| world.crash_node(primary))?;
    measure_event("primary restart", &|world| world.restart_node(primary))?;
    measure_event("primary power loss", &|world| world.power_off_node(primary))?;
    let set_watch = |world: &mut World, prefixes: &[&str]| {
        world.update_watcher(watcher, |core, now| core.set_interest(now, parse_prefixes(prefixes)));
    };
    measure_event("watch", &|world| set_watch(world, &["/league"]))?;
    measure_event("unwatch", &|world| set_watch(world, &[]))?;
    let format_prefix = |index| format!("/league/match-{}/cam-{}", index % 1_000, index / 1_000);
    let cameras = Vec::from_iter((0..Limits::default().max_client_prefixes).map(format_prefix));
    let cameras = Vec::from_iter(cameras.iter().map(String::as_str));
    measure_event("split into 65,536 prefixes", &|world| set_interest(world, &cameras))?;
    measure_event("merge them", &|world| set_interest(world, &["/league"]))?;
    measure_event("split again", &|world| set_interest(world, &cameras))?;
    measure_event("primary restart with them", &|world| world.restart_node(primary))?;
    measure_event("primary crash with them", &|world| world.crash_node(primary))?;
    measure_event("origin restart", &|world| world.restart_node(origin))?;
    measure_event("subscriber crash", &|world| world.crash_node(subscriber))?;
    measure_event("publisher crash", &|world| world.crash_node(publisher))
}
