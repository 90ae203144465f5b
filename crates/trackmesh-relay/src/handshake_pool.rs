//! Threads for the handshakes of a reconnection storm (`journal/reconnection-storms.md`). They keep the main thread
//! free to dial this relay's own links, and a relay that has had no storm has none.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle};

/// A shorter queue delays the main thread by under 10 ms.
const MIN_PENDING_COUNT: usize = 32;
/// This many complete handshakes as fast as the protocol thread can open sessions.
const MAX_THREAD_COUNT: usize = 4;

pub(crate) struct HandshakePool {
    thread_count: usize,
    /// The inner value is `None` if the threads could not be started.
    runtime: OnceLock<Option<Handle>>,
}

impl HandshakePool {
    pub fn new(max_threads: usize) -> Self {
        Self { thread_count: max_threads.min(MAX_THREAD_COUNT), runtime: OnceLock::new() }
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
