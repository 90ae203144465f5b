//! Reading the token keys, the deny list and the certificate again.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trackmesh_service::{ReloadTarget, Signal, Signals, log_limited, report_reload, set_reload_failed};

use crate::certificate::Certificate;
use crate::context::Context;

const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Reloads at each SIGHUP, applies each polled deny list, and returns the first other signal. Cancel safe.
pub(crate) async fn reload_until_stop(context: &Context, signals: &mut Signals) -> Signal {
    loop {
        let policy = context.policy.borrow().clone();
        tokio::select! {
            signal = signals.receive_signal() => match signal {
                Signal::Reload => reload_credentials(context),
                signal => return signal,
            },
            policy = policy.wait_for_deny_list() => drop(context.policy.send_replace(policy)),
        }
    }
}

fn reload_credentials(context: &Context) {
    let previous_policy = context.policy.borrow().clone();
    let (policy, mut errors) = previous_policy.reload_files(&context.config.access);
    let deny_list_entries = policy.deny_list.count_entries();
    context.policy.send_replace(policy);
    errors.extend(context.certificate.reload_key().err());
    context.reloads.notify_one();
    if report_reload(errors) {
        tracing::info!(deny_list_entries, "configuration reloaded");
    }
}

pub(crate) async fn follow_certificate(certificate: Arc<Certificate>) {
    let mut has_failed = false;
    loop {
        sleep(CERTIFICATE_POLL_INTERVAL).await;
        let error = certificate.reload_key().err();
        // One failure may be a read between the replacements of the two files.
        let had_failed = std::mem::replace(&mut has_failed, error.is_some());
        set_reload_failed(ReloadTarget::Certificate, had_failed && has_failed);
        if let Some(error) = error.filter(|_| had_failed) {
            let error = format!("{:#}", anyhow::Error::new(error));
            log_limited!(error, 1, error, "keeping the last good certificate");
        }
    }
}
