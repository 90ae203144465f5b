//! Replays the trace on stdin in virtual time, with one core for each selected relay. Prints a column for each second.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Parser;
use trackmesh_sim::replay::Replay;
use trackmesh_sim::{HostConfig, NodeConfig, millis, seconds};
use trackmesh_trace::{SECOND, Trace};

/// The counters that show a reaction to a stall.
const COUNTERS: [&str; 14] = [
    "claim_requests_sent",
    "edge_promotions",
    "origins_lost",
    "path_retractions_sent",
    "path_updates_sent",
    "seqno_requests_sent",
    "standbys_promoted",
    "slow_host_detections",
    "upstream_changes",
    "load_moves",
    "load_penalties",
    "load_probes",
    "sessions_unusable",
    "resume_cursors_used",
];

#[derive(Parser)]
struct Arguments {
    /// Relays whose id contains one of these words are charged for their computation
    #[arg(long, value_delimiter = ',', default_value = "hub,core")]
    charge: Vec<String>,
    /// Multiplies their costs
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    /// Relays whose id ends with one of these words share their core with busy loops
    #[arg(long, value_delimiter = ',')]
    starve: Vec<String>,
    /// Each adds 3 ms to every wake-up
    #[arg(long, default_value_t = 10)]
    busy_loops: usize,
    /// The seconds in which every charged relay has `--peak-factor` times its cost factor
    #[arg(long, value_delimiter = ',')]
    peak_seconds: Vec<u64>,
    #[arg(long, default_value_t = 1.0)]
    peak_factor: f64,
    /// Each relay's speed is drawn every second, between its own and this fraction of it, as on a host that loses CPU time
    #[arg(long, default_value_t = 1.0)]
    min_speed: f64,
    /// Makes every node report a shortage of CPU, so that none moves for lag
    #[arg(long)]
    no_moves: bool,
    /// The utilization that the nodes which are not charged report for their machines. From 0.23, a large mesh batches
    #[arg(long)]
    host_busy_ratio: Option<f32>,
    /// The first second that is printed
    #[arg(long, default_value_t = 1)]
    first_second: u64,
    /// Prints each join and late notice that takes at least this many milliseconds
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    slow_join_ms: u64,
    /// Seed of the simulator
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let (arguments, trace) = (Arguments::parse(), Trace::read(std::io::stdin().lock())?);
    let mut replay = Replay::new(&trace, arguments.seed)?;
    let world = &mut replay.world;
    if let Some(ratio) = arguments.host_busy_ratio {
        world.report_host_busy_ratio(ratio);
    }
    if arguments.no_moves {
        world.report_permanent_cpu_shortage();
    }
    let is_charged = |name: &str| arguments.charge.iter().any(|word| name.contains(word));
    let relays = Vec::from_iter(world.iter_relays().filter(|relay| is_charged(world.get_name(*relay))));
    let (mut hosts, mut rng) = (Vec::new(), fastrand::Rng::with_seed(arguments.seed));
    for relay in &relays {
        let host =
            world.add_host(HostConfig { core_count: 1, cost_factor: arguments.cost_factor }, &[*relay]);
        if arguments.starve.iter().any(|word| world.get_name(*relay).ends_with(word)) {
            world.set_busy_loop_count(host, arguments.busy_loops);
        }
        hosts.push(host);
    }
    let (mut rows, mut last_values) = (BTreeMap::<String, BTreeMap<u64, u64>>::new(), BTreeMap::new());
    let columns = arguments.first_second..=trace.end / SECOND;
    for second in 1..=*columns.end() {
        for host in &hosts {
            let speed = 1.0 - (1.0 - arguments.min_speed) * rng.f64().powi(2);
            let peak_factor =
                if arguments.peak_seconds.contains(&second) { arguments.peak_factor } else { 1.0 };
            replay.world.set_cost_factor(*host, arguments.cost_factor * peak_factor / speed);
        }
        let totals = replay.run_until(seconds(second))?;
        let world = &mut replay.world;
        let waits = [("join", &totals.joins), ("notice", &totals.late_notices)];
        for (kind, wait) in waits.iter().flat_map(|(kind, waits)| waits.iter().map(move |wait| (kind, wait)))
        {
            if wait.duration >= millis(arguments.slow_join_ms) {
                let [time_ms, duration_ms] = [wait.started_at, wait.duration].map(|time| time.as_millis());
                println!(
                    "{kind} {} {} at {time_ms} ms: {duration_ms} ms",
                    world.get_name(wait.subscriber),
                    wait.track
                );
            }
        }
        let mut add_value =
            |name: String, value: u64| *rows.entry(name).or_default().entry(second).or_default() += value;
        // A restart resets a counter.
        let mut find_increase =
            |key, value: u64| value.checked_sub(last_values.insert(key, value).unwrap_or(0)).unwrap_or(value);
        for (name, value) in [
            ("frames", totals.frame_count),
            ("gaps", totals.gap_count),
            ("interruptions", totals.interruption_count),
            ("late notices", totals.late_notices.len()),
            ("lost tracks", totals.lost_track_count),
            ("timeouts", totals.timeout_count),
            ("delay p50, ms", totals.get_delay(0.5).as_millis() as usize),
            ("delay p99, ms", totals.get_delay(0.99).as_millis() as usize),
            ("joins", totals.joins.len()),
            ("join p99, ms", totals.get_join_wait(0.99).as_millis() as usize),
            ("join max, ms", totals.get_join_wait(1.0).as_millis() as usize),
        ] {
            add_value(format!("all {name}"), value as u64);
        }
        for relay in &relays {
            let percent = find_increase((*relay, "cpu"), world.get_cpu_time(*relay).as_millis() as u64) / 10;
            add_value(format!("cpu {}", world.get_name(*relay)), percent);
            for ((transfer, name), count) in world.take_message_counts(*relay) {
                add_value(format!("{transfer:?} {name}"), count);
            }
        }
        for node in world.iter_nodes() {
            let counters = world.get_metrics(node).counters;
            let role = match world.get_config(node) {
                NodeConfig::Relay(_) => "relay",
                NodeConfig::Publisher(_) => "pub",
                _ => "sub",
            };
            for name in COUNTERS {
                add_value(
                    format!("{role} {name}"),
                    find_increase((node, name), counters.get(name).copied().unwrap_or(0)),
                );
            }
        }
    }
    print_row("second", columns.clone());
    for (name, values) in rows {
        print_row(&name, columns.clone().map(|second| values.get(&second).copied().unwrap_or(0)));
    }
    Ok(())
}

fn print_row(name: &str, values: impl Iterator<Item = u64> + Clone) {
    let format_value = |value: u64| match value {
        ..10_000 => format!("{value:5}"),
        10_000..1_000_000 => format!("{:4}k", value / 1_000),
        _ => format!("{:4.1}M", value as f64 / 1e6),
    };
    if values.clone().any(|value| value > 0) {
        println!("{name:24.24}{}", String::from_iter(values.map(format_value)));
    }
}
