//! Logs and counts the changes of each broadcast's source, whether or not it has viewers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use trackmesh::Prefix;
use trackmesh_service::log_limited;

use super::broadcast::Broadcast;

#[derive(Default)]
pub(crate) struct SwitchCounters {
    switch_count: AtomicU64,
    backup_count: AtomicU64,
}

impl SwitchCounters {
    pub(crate) fn count_switches(&self) -> u64 {
        self.switch_count.load(Relaxed)
    }

    pub(crate) fn count_backups(&self) -> u64 {
        self.backup_count.load(Relaxed)
    }

    /// Follows any change to the broadcast at `prefix`.
    pub(super) fn observe_broadcast(
        &self,
        prefix: &Prefix,
        Broadcast { sources, history, .. }: &mut Broadcast,
    ) {
        let was_backup = history.is_backup_on_air();
        match sources.select_source(None) {
            None => *history = Default::default(),
            Some(source) => {
                if sources.is_live(source)
                    && let Some(previous_source) = history.record_source(source)
                {
                    self.switch_count.fetch_add(1, Relaxed);
                    log_limited!(
                        warn,
                        500,
                        broadcast = prefix.as_str(),
                        source_priority = source.priority,
                        previous_source_priority = previous_source.priority,
                        is_backup = history.is_backup_on_air(),
                        "source switched"
                    );
                }
            }
        }
        match (was_backup, history.is_backup_on_air()) {
            (false, true) => _ = self.backup_count.fetch_add(1, Relaxed),
            (true, false) => _ = self.backup_count.fetch_sub(1, Relaxed),
            _ => {}
        }
    }
}
