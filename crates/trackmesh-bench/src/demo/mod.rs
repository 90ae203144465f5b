//! A match night sized to this machine, with a web page that shows it and injects events.

mod live;
mod script;

use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::{mpsc, watch};
use trackmesh_checker::Report;
use trackmesh_trace::{SECOND, Trace};

use self::live::{LiveReplay, build_layout};
use self::script::{Script, advance_faults};
use crate::credentials::Credentials;
use crate::dashboard::{self, OutcomeChannel};
use crate::local::choose_start_time;
use crate::network::PortReservation;
use crate::process::{StopSignals, build_runtime};
use crate::progress::Progress;
use crate::shard::{Injection, ReplayOptions, Shard, count_cores};

/// Bounds the actions of the page that wait to be issued.
const MAX_QUEUED_ACTIONS: usize = 64;

/// The size of a match night that leaves most of this machine idle.
pub struct DemoSize {
    pub relay_count: usize,
    pub track_count: usize,
}

impl Default for DemoSize {
    fn default() -> Self {
        let core_count = count_cores();
        Self { relay_count: (3 * core_count).clamp(12, 60), track_count: (250 * core_count).min(6_000) }
    }
}

/// Replays `trace` and serves the page on `listener`. If `is_repeating`, the replay starts again on
/// new relays until a promise is violated or a signal arrives, and the report is of the last replay.
pub fn run_demo(
    mut trace: Trace,
    options: ReplayOptions,
    listener: TcpListener,
    is_repeating: bool,
) -> Result<Report> {
    if is_repeating {
        advance_faults(&mut trace);
    }
    let (script, port) = (Script::new(trace)?, PortReservation::create()?);
    let locations = port.locate_relays(&vec![0; script.trace.relays.len()]);
    let page_url = format!("http://{}/", listener.local_addr()?);
    let prepare_replay = || {
        let (trace, credentials) = (script.trace.clone(), Credentials::generate()?);
        let mut shard = Shard::new(0, trace, locations.clone(), credentials, options.clone());
        shard.progress = Progress::with_page(page_url.clone()).into();
        let (sender, injections) = mpsc::channel(MAX_QUEUED_ACTIONS);
        anyhow::Ok((LiveReplay::new(&script, &shard, sender), shard, injections))
    };
    listener.set_nonblocking(true)?;
    build_runtime()?.block_on(async {
        let (mut signals, outcome) = (StopSignals::register()?, OutcomeChannel::default());
        let (mut replay, mut shard, mut injections) = prepare_replay()?;
        let (current_replay, demo) = watch::channel(replay.clone());
        let layout = build_layout(&script, &locations, is_repeating);
        tokio::spawn(dashboard::serve(listener.try_into()?, layout, Arc::new(demo), outcome.clone()));
        tracing::info!("open {page_url} to watch the mesh, steer a viewer and kill relays");
        if is_repeating {
            tracing::info!("the demo runs until Ctrl-C, and then prints the result");
        }
        let result = async {
            loop {
                let (report, is_stopped) =
                    play_match_night(&replay, &shard, injections, &mut signals, is_repeating).await?;
                if !is_repeating || is_stopped || report.has_violations() {
                    return Ok(report);
                }
                tracing::info!("the match night kept every promise; starting the next one on new relays");
                (replay, shard, injections) = prepare_replay()?;
                current_replay.send_replace(replay.clone());
            }
        }
        .await;
        outcome.publish_result(&result).await;
        result
    })
}

/// Returns the report, and whether a signal ended the replay. A signal is an error unless
/// `may_end_early`, the trace has started, and it is the first one.
async fn play_match_night(
    replay: &LiveReplay,
    shard: &Shard,
    injections: mpsc::Receiver<Injection>,
    signals: &mut StopSignals,
    may_end_early: bool,
) -> Result<(Report, bool)> {
    if let Some((at, relay)) = replay.scripted_kill {
        let id = &shard.trace.relays[relay].id;
        tracing::info!("the demo kills {id} at {} s, unless you kill a relay first", at / SECOND);
    }
    let (mut playback, mut is_stopped) = (pin!(shard.run(choose_start_time(), Some(injections))), false);
    loop {
        tokio::select! {
            observations = &mut playback => return Ok((observations?.build_report(&shard.trace, &shard.checker), is_stopped)),
            error = signals.wait_for_signal() => {
                if !may_end_early || is_stopped || replay.progress.lock_state().clock.is_none() {
                    return Err(error);
                }
                is_stopped = true;
                tracing::info!("ending the match night; a second Ctrl-C exits without the result");
                let injections = replay.injections.clone();
                // The send fails only if the final checks have already begun.
                tokio::spawn(async move { injections.send(Injection::End).await });
            }
        }
    }
}
