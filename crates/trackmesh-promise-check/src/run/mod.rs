//! Runs a plan on real processes and returns its history.

mod admin;
mod clients;
mod cores;
mod mesh;
mod process;
mod proxy;
mod recorder;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;

use self::mesh::Mesh;
pub use self::process::Binaries;
use self::process::Launcher;
use self::recorder::Recorder;
use crate::history::History;
use crate::plan::{Node, Plan, Seconds};
use crate::verify::{RETENTION, is_delivery_complete};

/// How long after the schedule a missing frame or notice may still arrive.
const DELIVERY_TIMEOUT: Seconds = RETENTION + 5.0;

type Tasks = JoinSet<Result<()>>;

pub fn run_plan(plan: &Arc<Plan>, binaries: &Binaries, output_directory: &Path) -> Result<History> {
    let launcher = Arc::new(Launcher::new(binaries, output_directory)?);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(async {
        let recorder = Recorder::new(plan);
        let mut mesh = Mesh::start(plan.clone(), launcher.clone(), recorder.clone()).await?;
        let mut tasks = start_clients(plan, &mut mesh, &recorder).await?;
        start_load_clients(plan, &mesh, &launcher, &recorder, &mut tasks);
        for (relay, ports) in mesh.relays.iter().enumerate() {
            tasks.spawn(ports.admin.clone().record_samples(relay, plan.sampling_start, recorder.clone()));
        }

        for &(time, fault) in &plan.faults {
            recorder.sleep_until(time).await;
            mesh.apply_fault(fault).await?;
        }
        wait_for_delivery(plan, &recorder).await;

        while let Some(result) = tasks.try_join_next() {
            result??;
        }
        let mut history =
            recorder.update_history(|history, end_time| History { end_time, ..history.clone() });
        history.reconnect_count = mesh.proxies.iter().map(proxy::Proxy::count_reconnects).sum();
        ensure!(history.samples.iter().any(|samples| !samples.is_empty()), "no admin API was sampled");
        Ok(history)
    })
}

/// Connects all publishers and subscribers, and then starts the clock and their schedules.
async fn start_clients(plan: &Arc<Plan>, mesh: &mut Mesh, recorder: &Recorder) -> Result<Tasks> {
    let mut publisher_pipes = Vec::new();
    for (index, publisher) in plan.publishers.iter().enumerate() {
        let flags = publisher
            .source_priority
            .map(|priority| format!("--source-priority {priority}"))
            .unwrap_or_default();
        publisher_pipes
            .push(mesh.start_client(Node::Publisher(index), &format!("pub --json {flags}")).await?);
    }
    let mut subscriber_pipes = Vec::new();
    for (index, subscriber) in plan.subscribers.iter().enumerate() {
        let flags = subscriber.max_lag_ms.map(|max_lag| format!("--max-lag {max_lag}ms")).unwrap_or_default();
        subscriber_pipes
            .push(mesh.start_client(Node::Subscriber(index), &format!("sub --json {flags}")).await?);
    }

    recorder.start_clock();
    let mut tasks = Tasks::new();
    for (index, (stdin, _)) in publisher_pipes.into_iter().enumerate() {
        tasks.spawn(clients::write_frames(stdin, index, plan.clone(), recorder.clone()));
    }
    for (index, (stdin, stdout)) in subscriber_pipes.into_iter().enumerate() {
        tasks.spawn(clients::write_edits(stdin, index, plan.clone(), recorder.clone()));
        tasks.spawn(clients::record_events(
            stdout,
            index,
            mesh.is_reading[index].subscribe(),
            recorder.clone(),
        ));
    }
    Ok(tasks)
}

fn start_load_clients(
    plan: &Plan,
    mesh: &Mesh,
    launcher: &Arc<Launcher>,
    recorder: &Recorder,
    tasks: &mut Tasks,
) {
    for client in plan.load_clients.iter().cloned() {
        let flags = mesh.format_client_flags(&[mesh.relays[client.relay].listen_port.address]);
        let arguments = format!("{} {flags}", client.arguments);
        let (launcher, recorder) = (launcher.clone(), recorder.clone());
        tasks.spawn(async move {
            recorder.sleep_until(client.start).await;
            // Starting hundreds of processes on the worker threads would stall the proxies.
            let spawn_client = move || launcher.spawn_command("load", &arguments);
            let child = tokio::task::spawn_blocking(spawn_client).await??;
            clients::drive_load_client(child, &client.input, recorder).await
        });
    }
}

/// Waits for the end of the workload and for everything that is required, and one more second for any
/// late duplicate.
async fn wait_for_delivery(plan: &Plan, recorder: &Recorder) {
    let end_times = plan.publications.iter().map(|publication| publication.period.end);
    recorder.sleep_until(end_times.fold(0.0, f64::max)).await;
    let deadline = recorder.get_time() + DELIVERY_TIMEOUT;
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        if recorder.update_history(|history, time| time > deadline || is_delivery_complete(plan, history)) {
            break;
        }
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
}
