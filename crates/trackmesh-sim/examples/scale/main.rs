//! Measures a full-size match-night mesh in virtual time. `docs/scale.md` has the results.

mod mesh;
mod phase;

use clap::Parser;
use trackmesh_sim::{NodeId, World, millis};
use trackmesh_trace::generate::{Options, Scenario, generate_trace};

use crate::mesh::Mesh;
use crate::phase::{Phase, TABLE_HEADER};

/// The generator lists the cores of the largest region first.
const FIRST_CORE: NodeId = NodeId(0);

/// Starts a simulated mesh, applies one fault after another, and prints a Markdown table.
#[derive(Parser)]
struct Arguments {
    /// Number of relays
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(20..))]
    relays: u32,
    /// Number of relays that have a publisher
    #[arg(long, default_value_t = 200)]
    origins: usize,
    /// Number of tracks
    #[arg(long, default_value_t = 300_000)]
    tracks: usize,
    /// Number of subscribers
    #[arg(long, default_value_t = 20_000)]
    subscribers: usize,
    /// Seed of the workload and the simulator
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Milliseconds by which the hub's power loss is delayed, to vary its phase to the heartbeats
    #[arg(long, default_value_t = 0)]
    power_loss_delay: u64,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let trace = generate_trace(&Options {
        relays: Some(arguments.relays as usize),
        origins: Some(arguments.origins),
        tracks: Some(arguments.tracks),
        subscribers: Some(arguments.subscribers),
        seed: arguments.seed,
        link_delay: true,
        ..Options::new(Scenario::MatchNight)
    })?;
    let mut mesh = Mesh::new(&trace, arguments.seed);
    let (hub, origin) = (mesh.find_largest_hub(), mesh.find_most_popular_origin());
    let region_nodes = mesh.list_region_nodes(&trace.relays[FIRST_CORE.0].region);

    println!("{TABLE_HEADER}");
    Phase::measure(&mut mesh, "cold start", Mesh::start_clients)?;
    Phase::measure(&mut mesh, "no fault", |_| {})?;
    Phase::measure(&mut mesh, "hub death", |mesh| mesh.world.crash_node(hub))?;
    Phase::measure(&mut mesh, "hub restart", |mesh| mesh.world.restart_node(hub))?;
    Phase::measure(&mut mesh, "origin death", |mesh| mesh.world.crash_node(origin))?;
    mesh.world.run_for(millis(arguments.power_loss_delay));
    Phase::measure(&mut mesh, "hub power loss", |mesh| mesh.world.power_off_node(hub))?;
    Phase::measure(&mut mesh, "core death", |mesh| mesh.world.crash_node(FIRST_CORE))?;
    let mut heap_sizes = Vec::new();
    Phase::measure(&mut mesh, "region loss", |mesh| {
        heap_sizes = power_off_nodes(&mut mesh.world, region_nodes)
    })?;

    let remaining_nodes = mesh.world.iter_relays().collect();
    heap_sizes.extend(power_off_nodes(&mut mesh.world, remaining_nodes));
    heap_sizes.sort_unstable();
    let [median, max] =
        [heap_sizes.len() / 2, heap_sizes.len() - 1].map(|index| heap_sizes[index] as f64 / 1e6);
    println!("\nRelay heap: median {median:.2} MB, largest {max:.1} MB.");
    Ok(())
}

/// Returns the heap bytes that each of the relays among `nodes` held.
fn power_off_nodes(world: &mut World, nodes: Vec<NodeId>) -> Vec<i64> {
    let power_off = |node| {
        let is_live_relay = world.is_relay(node) && world.has_process(node);
        let allocations = allocation_counter::measure(|| world.power_off_node(node));
        is_live_relay.then_some(-allocations.bytes_current)
    };
    nodes.into_iter().filter_map(power_off).collect()
}
