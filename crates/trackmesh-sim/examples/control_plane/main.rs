//! Measures the control plane of a full-size match-night mesh in virtual time. `docs/scale.md` has the results.

mod mesh;
mod phase;

use clap::{Parser, ValueEnum};
use trackmesh_sim::{HostConfig, NodeId, World, millis, seconds};
use trackmesh_trace::generate::{Options, Scenario, generate_trace};

use crate::mesh::Mesh;
use crate::phase::{Phase, TABLE_HEADER};

/// The generator lists the cores of the largest region first.
const FIRST_CORE: NodeId = NodeId(0);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Event {
    NoFault,
    /// Each subscriber applies its next edit of the trace
    Edit,
    HubCrash,
    HubRestart,
    HubPowerLoss,
    /// The hub loses its links to hubs and cores, so only paths through edges reach its tracks
    HubIsolation,
    /// Ends the cuts of `hub-isolation`
    HubReconnection,
    OriginCrash,
    CoreCrash,
    /// The largest region and its clients crash
    RegionCrash,
    RegionPowerLoss,
}

/// Starts a simulated mesh, applies one fault after another, and prints a Markdown table.
#[derive(Parser)]
struct Arguments {
    /// Number of relays
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(20..))]
    relays: u32,
    /// Number of relays that have a publisher
    #[arg(long, default_value_t = 200)]
    origins: usize,
    /// Hubs of each edge in the largest region
    #[arg(long, default_value_t = 2)]
    hubs: usize,
    /// Number of tracks
    #[arg(long, default_value_t = 300_000)]
    tracks: usize,
    /// Number of subscribers
    #[arg(long, default_value_t = 20_000)]
    subscribers: usize,
    /// Seed of the workload and the simulator
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Gives each relay one core, and charges its computation to virtual time
    #[arg(long)]
    charge: bool,
    /// Seconds of `tombstone_duration`. With a few, every origin is soon old enough for `EXPIRY`
    #[arg(long)]
    tombstone_duration: Option<u64>,
    /// Milliseconds by which the hub's power loss is delayed, to vary its phase to the heartbeats
    #[arg(long, default_value_t = 0)]
    power_loss_delay: u64,
    /// The events that follow the cold start
    #[arg(
        long,
        value_delimiter = ',',
        num_args = 0..,
        default_value = "no-fault,hub-crash,hub-restart,origin-crash,hub-power-loss,core-crash,region-crash"
    )]
    events: Vec<Event>,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let trace = generate_trace(&Options {
        relays: Some(arguments.relays as usize),
        origins: Some(arguments.origins),
        tracks: Some(arguments.tracks),
        subscribers: Some(arguments.subscribers),
        hubs: arguments.hubs,
        seed: arguments.seed,
        link_delay: true,
        ..Options::new(Scenario::MatchNight)
    })?;
    let mut mesh = Mesh::new(&trace, arguments.seed, arguments.tombstone_duration.map(seconds));
    for relay in Vec::from_iter(mesh.world.iter_relays().filter(|_| arguments.charge)) {
        mesh.world.add_host(HostConfig { core_count: 1, cost_factor: 1.0 }, &[relay]);
    }
    let hub = mesh.find_largest_hub();

    println!("{TABLE_HEADER}");
    Phase::measure(&mut mesh, "ColdStart", Mesh::start_clients)?;
    for &event in &arguments.events {
        if matches!(event, Event::HubPowerLoss) {
            mesh.world.run_for(millis(arguments.power_loss_delay));
        }
        Phase::measure(&mut mesh, &format!("{event:?}"), |mesh| apply_event(mesh, event, hub))?;
    }

    let mut heap_sizes = power_off_relays(&mut mesh.world);
    heap_sizes.sort_unstable();
    let [median, max] =
        [heap_sizes.len() / 2, heap_sizes.len() - 1].map(|index| heap_sizes[index] as f64 / 1e6);
    println!("\nRelay heap: median {median:.2} MB, largest {max:.1} MB.");
    Ok(())
}

fn apply_event(mesh: &mut Mesh<'_>, event: Event, hub: NodeId) {
    let (backbone, region) = (mesh.list_backbone_neighbours(hub), mesh.list_region_nodes(FIRST_CORE));
    let (origin, world) = (mesh.find_most_popular_origin(), &mut mesh.world);
    match event {
        Event::NoFault => {}
        Event::Edit => mesh.apply_next_edits(),
        Event::HubCrash => world.crash_node(hub),
        Event::HubRestart => world.restart_node(hub),
        Event::HubPowerLoss => world.power_off_node(hub),
        Event::HubIsolation => backbone.into_iter().for_each(|relay| world.cut_link(hub, relay)),
        Event::HubReconnection => backbone.into_iter().for_each(|relay| world.heal_link(hub, relay)),
        Event::OriginCrash => world.crash_node(origin),
        Event::CoreCrash => world.crash_node(FIRST_CORE),
        Event::RegionCrash => region.into_iter().for_each(|node| world.crash_node(node)),
        Event::RegionPowerLoss => region.into_iter().for_each(|node| world.power_off_node(node)),
    }
    mesh.has_cut_links = match event {
        Event::HubIsolation => true,
        Event::HubReconnection => false,
        _ => mesh.has_cut_links,
    };
}

/// Returns the heap bytes that each running relay held.
fn power_off_relays(world: &mut World) -> Vec<i64> {
    let relays = Vec::from_iter(world.iter_relays().filter(|relay| world.has_process(*relay)));
    let power_off = |relay| -allocation_counter::measure(|| world.power_off_node(relay)).bytes_current;
    relays.into_iter().map(power_off).collect()
}
