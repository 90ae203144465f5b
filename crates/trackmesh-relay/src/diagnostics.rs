//! Periodic tasks whose results only operators see.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trackmesh_admin::links::LAGGING_THRESHOLD;
use trackmesh_proto::{RelayCore, TokenIdentity};
use trackmesh_service::log_limited;

use crate::io::IoDriver;

const SWITCH_POLL_INTERVAL: Duration = Duration::from_millis(250);
const LAG_REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn log_source_switches(driver: Arc<IoDriver>) {
    let mut next_index = 0;
    loop {
        sleep(SWITCH_POLL_INTERVAL).await;
        for switch in driver.read_core(|core, _| core.list_source_switches(next_index)) {
            next_index = switch.index + 1;
            let TokenIdentity { id: token_id, subject, .. } = *switch.token_identity.unwrap_or_default();
            log_limited!(
                warn,
                500,
                track = switch.path.as_str(),
                source_priority = switch.source.priority,
                previous_source_priority = switch.previous_source.priority,
                is_backup = switch.is_backup,
                publisher = switch.publisher,
                token_id,
                subject,
                "source switched"
            );
        }
    }
}

/// Tells the receiver of each lagging link how long its records wait at this relay.
pub(crate) async fn report_link_lags(driver: Arc<IoDriver>) {
    loop {
        sleep(LAG_REPORT_INTERVAL).await;
        let samples = driver.read_core(RelayCore::sample_links);
        for sample in samples.iter().filter(|sample| sample.outbound_lag >= LAGGING_THRESHOLD) {
            driver.update_core(|core, now| core.report_link_lag(now, sample));
        }
    }
}
