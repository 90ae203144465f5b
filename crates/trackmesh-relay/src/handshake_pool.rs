//! Threads for the handshakes of a reconnection storm (`journal/reconnection-storms.md`). They keep the main thread
//! free to dial this relay's own links, and a relay that has had no storm has none.
//!
//! A storm waits before the key exchange, where a client that gives up has cost nothing.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A shorter queue delays the main thread by under 10 ms.
const MIN_PENDING_COUNT: usize = 32;
/// This many complete handshakes as fast as the protocol thread can open sessions.
const MAX_THREAD_COUNT: usize = 4;
/// The key exchanges that start before the handshakes in progress get their next turn.
const STARTS_PER_TURN: usize = 16;
/// No key exchange starts while this many connections wait for the protocol thread.
const MAX_OPENING_COUNT: usize = 64;

pub(crate) struct HandshakePool {
    thread_count: usize,
    /// The inner value is `None` if the threads could not be started.
    runtime: OnceLock<Option<Handle>>,
    start_permits: Semaphore,
    opening_permits: Semaphore,
}

impl HandshakePool {
    pub fn new(max_threads: usize) -> Self {
        Self {
            thread_count: max_threads.min(MAX_THREAD_COUNT),
            runtime: OnceLock::new(),
            start_permits: Semaphore::new(STARTS_PER_TURN),
            opening_permits: Semaphore::new(MAX_OPENING_COUNT),
        }
    }

    /// Returns when a key exchange may start, in the order of the calls.
    pub async fn wait_for_turn(&self) {
        let _permit = self.start_permits.acquire().await;
        drop(self.start_opening().await);
        // The runtime polls the sockets and runs the tasks that are ready before it resumes this one.
        tokio::task::yield_now().await;
    }

    /// The caller holds the result until the protocol thread has opened its session.
    pub async fn start_opening(&self) -> SemaphorePermit<'_> {
        self.opening_permits.acquire().await.expect("the semaphore is never closed")
    }

    /// Returns the runtime for a connection that is one of `pending_count` without a completed handshake.
    pub fn select_runtime(&self, pending_count: usize) -> Handle {
        let start_runtime = || {
            let mut builder = Builder::new_multi_thread();
            let runtime =
                builder.worker_threads(self.thread_count).thread_name("trackmesh-tls").enable_all().build();
            // It also runs the tasks of its sessions, until the process exits.
            Some(Box::leak(Box::new(runtime.ok()?)).handle().clone())
        };
        let runtime =
            (pending_count >= MIN_PENDING_COUNT).then(|| self.runtime.get_or_init(start_runtime).clone());
        runtime.flatten().unwrap_or_else(Handle::current)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_key_exchange_starts_while_the_protocol_thread_is_behind() {
        let (pool, mut permits) = (HandshakePool::new(1), Vec::new());
        for _ in 0..MAX_OPENING_COUNT {
            pool.wait_for_turn().await;
            permits.push(pool.start_opening().await);
        }
        assert!(timeout(Duration::from_secs(1), pool.wait_for_turn()).await.is_err());
        permits.pop();
        pool.wait_for_turn().await;
    }
}
