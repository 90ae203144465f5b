//! Passes the demo's result to the open pages before the process exits.

use std::time::Duration;

use serde::Serialize;
use tokio::sync::watch;
use tokio::time::timeout;
use trackmesh_checker::Report;

/// Less than the server's limit for one response, and than the page's timeout.
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(50);
/// Bounds how long the responses delay the exit.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize)]
pub(super) struct Outcome {
    verdict: Verdict,
    /// The report as the terminal shows it, or the error.
    text: String,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Passed,
    /// No promise was violated, but some viewers lacked frames.
    Degraded,
    Violated,
    Aborted,
}

/// Clones share the outcome. Only a waiting request holds a receiver.
#[derive(Clone, Default)]
pub struct OutcomeChannel(watch::Sender<Option<Outcome>>);

impl OutcomeChannel {
    /// Returns once every waiting request has its answer.
    pub async fn publish_result(&self, result: &anyhow::Result<Report>) {
        self.0.send_replace(Some(match result {
            Ok(report) => Outcome { verdict: classify_report(report), text: report.to_string() },
            Err(error) => Outcome { verdict: Verdict::Aborted, text: format!("{error:#}") },
        }));
        _ = timeout(RESPONSE_TIMEOUT, self.0.closed()).await;
    }

    /// Returns `None` if the demo is still running after `LONG_POLL_TIMEOUT`.
    pub(super) async fn wait_for_outcome(&self) -> Option<Outcome> {
        let mut receiver = self.0.subscribe();
        timeout(LONG_POLL_TIMEOUT, receiver.wait_for(Option::is_some)).await.ok()?.ok()?.clone()
    }
}

fn classify_report(report: &Report) -> Verdict {
    if report.has_violations() {
        Verdict::Violated
    } else if report.gap_count
        + report.prefix_gap_count
        + report.interrupted_track_count
        + report.waiting_join_count
        > 0
    {
        Verdict::Degraded
    } else {
        Verdict::Passed
    }
}
