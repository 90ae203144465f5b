//! Times the client library and commands against real relays with TLS, at two sizes each.
//!
//! `cargo bench -p trackmesh-cli --bench interfaces [-- FILTER]` prints a Markdown table. A cost for
//! each item that grows with the size shows work that is not linear.

mod control;
mod fixture;
mod frames;
#[allow(dead_code, unused_imports, reason = "the benchmark uses a part of the test harness")]
#[path = "../../tests/mesh/harness/mod.rs"]
mod harness;

use std::time::Duration;

use fixture::Sample;

const RUN_COUNT: usize = 3;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    println!("| Case | Size | Median total | Worst total | Time per item | Client CPU per item |");
    println!("|---|--:|--:|--:|--:|--:|");
    // First, while the heap has no free memory that would hide its growth.
    run_case("connect subscribers", [100, 1_000], control::time_connections).await?;
    for (frame_bytes, sizes) in [(200, [200_000, 2_000_000]), (12_500, [4_000, 40_000])] {
        let name = |interface| format!("{interface}, frames of {frame_bytes} B");
        let load = |frame_count| frames::Load { frame_count, frame_bytes };
        run_case(&name("Publisher"), sizes, async |size| load(size).time_publisher().await).await?;
        run_case(&name("Subscriber"), sizes, async |size| load(size).time_subscriber().await).await?;
        run_case(&name("pub --json"), sizes, async |size| load(size).time_pub_command()).await?;
        run_case(&name("sub --json"), sizes, async |size| load(size).time_sub_command().await).await?;
    }
    run_case("ls across a link, tracks", [30_000, 300_000], control::time_listing).await?;
    run_case("join with prefixes", [1_000, 10_000], control::time_large_interest).await?;
    run_case("edits beside prefixes", [1_000, 10_000], control::time_edits_beside_prefixes).await?;
    run_case("edits beside routes", [1_000, 300_000], control::time_edits_beside_routes).await
}

async fn run_case(
    name: &str,
    sizes: [usize; 2],
    measure: impl AsyncFn(usize) -> anyhow::Result<Sample>,
) -> anyhow::Result<()> {
    if !std::env::args().skip(1).all(|filter| filter == "--bench" || name.contains(&filter)) {
        return Ok(());
    }
    for size in sizes {
        let mut samples = Vec::new();
        for _ in 0..RUN_COUNT {
            samples.push(measure(size).await?);
        }
        samples.sort_by_key(|sample| sample.wall_time);
        let Sample { item_count, wall_time, cpu_time } = samples[RUN_COUNT / 2];
        let worst_time = samples[RUN_COUNT - 1].wall_time;
        let [item_time, item_cpu_time] = [wall_time, cpu_time].map(|time: Duration| time / item_count as u32);
        println!(
            "| {name} | {size} | {wall_time:.1?} | {worst_time:.1?} | {item_time:.1?} | {item_cpu_time:.1?} |"
        );
    }
    Ok(())
}
