//! A match night sized to this machine, with a web page that shows it and injects events.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::mpsc;
use trackmesh_checker::Report;
use trackmesh_trace::{Action, Client, Fault, MILLISECOND, Trace};

use crate::credentials::Credentials;
use crate::dashboard::{self, BlackScreenSecond, Layout, RelayNode, Viewer};
use crate::local::choose_start_time;
use crate::network::PortReservation;
use crate::process::run_until_signal;
use crate::progress::Progress;
use crate::shard::{ReplayOptions, Shard, count_cores};

/// Bounds the actions of the page that wait to be issued.
const MAX_QUEUED_ACTIONS: usize = 64;

/// The size of a match night that leaves most of this machine idle.
pub struct DemoSize {
    pub relay_count: usize,
    pub track_count: usize,
}

/// The page's view of the running shard.
struct LiveReplay {
    trace: Arc<Trace>,
    progress: Arc<Progress>,
    /// The subscriber index of the page's first viewer.
    first_viewer: usize,
    actions: mpsc::Sender<Action>,
}

impl Default for DemoSize {
    fn default() -> Self {
        let core_count = count_cores();
        Self { relay_count: (3 * core_count).clamp(12, 60), track_count: (250 * core_count).min(6_000) }
    }
}

/// Replays `trace` and serves the page on `listener`. Each region gets one more subscriber, whose
/// interest only the page edits.
pub fn run_demo(mut trace: Trace, options: ReplayOptions, listener: TcpListener) -> Result<Report> {
    let first_viewer = trace.subscribers.len();
    trace.subscribers.extend(create_viewers(&trace));
    let port = PortReservation::create()?;
    let locations = port.locate_relays(&vec![0; trace.relays.len()]);
    let mut shard = Shard::new(0, trace.into(), locations, Credentials::generate()?, options);
    shard.progress = Progress::with_live_report().into();

    let (actions, injected_actions) = mpsc::channel(MAX_QUEUED_ACTIONS);
    let replay =
        LiveReplay { trace: shard.trace.clone(), progress: shard.progress.clone(), first_viewer, actions };
    listener.set_nonblocking(true)?;
    let observations = run_until_signal(async {
        let layout = build_layout(&shard, first_viewer);
        tokio::spawn(dashboard::serve(listener.try_into()?, layout, Arc::new(replay)));
        shard.run(choose_start_time(), Some(injected_actions)).await
    })?;
    Ok(shard.checker.build_report(observations))
}

/// Returns a client for each region, with the relays of the region's last subscriber.
fn create_viewers(trace: &Trace) -> Vec<Client> {
    let relays_by_region: BTreeMap<_, _> = trace
        .subscribers
        .iter()
        .map(|client| (&trace.relays[client.relays[0]].region, &client.relays))
        .collect();
    let regions = relays_by_region.into_iter();
    regions
        .map(|(region, relays)| Client {
            id: format!("viewer-{region}"),
            relays: relays.clone(),
            max_lag: None,
        })
        .collect()
}

fn build_layout(shard: &Shard, first_viewer: usize) -> Layout {
    let trace = &shard.trace;
    let relays = trace.relays.iter().zip(&shard.locations).map(|(relay, location)| RelayNode {
        id: relay.id.clone(),
        region: relay.region.clone(),
        admin_address: location.admin_address,
    });
    let viewers = trace.subscribers[first_viewer..].iter().cloned();
    Layout {
        relays: relays.collect(),
        links: trace.links.iter().map(|link| (link.from, link.to)).collect(),
        viewers: viewers.map(|Client { id, relays, .. }| Viewer { name: id, relays }).collect(),
    }
}

impl dashboard::Demo for LiveReplay {
    fn get_progress(&self) -> dashboard::Progress {
        let state = self.progress.lock_state();
        let seconds =
            state.report.list_seconds().into_iter().filter(|second| second.black_screen_ms.count > 0);
        let black_screen = seconds.map(|summary| BlackScreenSecond {
            second: summary.second,
            p50_ms: summary.black_screen_ms.p50,
            p99_ms: summary.black_screen_ms.p99,
        });
        dashboard::Progress {
            elapsed_ms: state.clock.map_or(0, |clock| clock.now().min(self.trace.end) / MILLISECOND),
            duration_ms: self.trace.end / MILLISECOND,
            stopped_relays: state.stopped_relays.iter().copied().collect(),
            kills: state.kills.iter().map(|&(at, relay)| (at / MILLISECOND, relay)).collect(),
            frames_delivered: state.report.frames_delivered,
            gap_count: state.gap_count,
            black_screen: black_screen.collect(),
        }
    }

    fn apply_action(&self, action: dashboard::Action) -> Result<(), String> {
        let is_stopped = |relay| self.progress.lock_state().stopped_relays.contains(&relay);
        let action = match action {
            dashboard::Action::Kill { relay } if !is_stopped(relay) => Action::Fault(Fault::Kill { relay }),
            dashboard::Action::Restart { relay } if is_stopped(relay) => {
                Action::Fault(Fault::Restart { relay })
            }
            dashboard::Action::Kill { .. } | dashboard::Action::Restart { .. } => return Ok(()),
            dashboard::Action::SetInterest { viewer, prefixes } => {
                let prefixes = prefixes.iter().map(|prefix| prefix.as_str().into()).collect();
                let prefixes = trackmesh_trace::path::build_prefixes(prefixes);
                Action::Interest { subscriber: self.first_viewer + viewer, prefixes }
            }
        };
        self.actions.try_send(action).map_err(|_| "the match night is not playing".into())
    }
}
