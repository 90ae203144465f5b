//! Bounds the descriptors that clients cause, so that reloads, the admin API and the gateway's own sessions have some.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trackmesh_service::count_session_descriptors;

use crate::refusal::Refusal;

/// A worker's UDP socket, and those of its runtime.
const WORKER_DESCRIPTOR_COUNT: usize = 5;

/// Returns the number of workers that leave most of `descriptor_limit` to clients.
pub(crate) fn count_max_workers(descriptor_limit: u64) -> usize {
    usize::try_from(descriptor_limit).unwrap_or(usize::MAX) / (8 * WORKER_DESCRIPTOR_COUNT)
}

pub(crate) struct DescriptorBudget {
    descriptor_limit: u64,
    shared_permits: Arc<Semaphore>,
    /// Half of the quarter that TCP connections leave, so that viewers cannot keep an encoder from its relays.
    reserved_permits: Arc<Semaphore>,
}

impl DescriptorBudget {
    pub(crate) fn new(descriptor_limit: u64, relay_count: usize, worker_count: usize) -> Self {
        // Each thread keeps its scheduler statistics open, and the subscriber and the watcher dial every relay.
        let thread_count = Handle::current().metrics().num_workers() + worker_count;
        let own_count = thread_count + WORKER_DESCRIPTOR_COUNT * worker_count + 2 * relay_count;
        let shared_count = count_session_descriptors(descriptor_limit).saturating_sub(own_count).max(1);
        let reserved_count = usize::try_from(descriptor_limit / 8).unwrap_or(usize::MAX);
        let [shared_permits, reserved_permits] = [shared_count, reserved_count]
            .map(|count| Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS))));
        Self { descriptor_limit, shared_permits, reserved_permits }
    }

    pub(crate) fn acquire_client_connection(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        self.try_acquire(&self.shared_permits, 1)
    }

    /// For a mesh client that an encoder needs, which has a session with each of `relay_count` relays.
    pub(crate) fn acquire_relay_sessions(&self, relay_count: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        self.try_acquire(&self.shared_permits, relay_count)
            .or_else(|_| self.try_acquire(&self.reserved_permits, relay_count))
    }

    fn try_acquire(&self, permits: &Arc<Semaphore>, count: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        let result = permits.clone().try_acquire_many_owned(count.try_into().unwrap_or(u32::MAX));
        result.or(Err(Refusal::TooManyConnections { descriptor_limit: self.descriptor_limit }))
    }
}
