//! Measures the time that a worker spends on joins, which says nothing about how many viewers it can serve.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use web_transport_moq::noq::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};

/// The polls of a connection's QUIC or MoQ driver that its handshake and its first subscription take, roughly.
pub(crate) const DRIVER_JOIN_POLL_COUNT: usize = 40;
/// The polls of a viewer's request until it is answered, roughly.
pub(crate) const REQUEST_JOIN_POLL_COUNT: usize = 4;
/// Joins also take time in the endpoint's task and in the runtime, which is not measured.
const JOIN_OVERHEAD_FACTOR: f64 = 1.15;

#[derive(Clone, Debug, Default)]
pub(crate) struct JoinMeter {
    nanoseconds: Arc<AtomicU64>,
}

impl JoinMeter {
    /// Runs `future`, and counts the time of its first `poll_count` polls.
    pub(crate) fn measure_polls<F: Future>(
        self,
        mut poll_count: usize,
        future: F,
    ) -> impl Future<Output = F::Output> {
        let mut future = Box::pin(future);
        poll_fn(move |context| {
            let start_time = (poll_count > 0).then(Instant::now);
            let result = future.as_mut().poll(context);
            if let Some(start_time) = start_time {
                poll_count -= 1;
                self.nanoseconds.fetch_add(start_time.elapsed().as_nanos() as u64, Relaxed);
            }
            result
        })
    }

    /// Returns the time since the last call.
    pub(crate) fn take_duration(&self) -> Duration {
        Duration::from_nanos(self.nanoseconds.swap(0, Relaxed)).mul_f64(JOIN_OVERHEAD_FACTOR)
    }
}

/// QUIC's handshake runs in the task that the endpoint spawns for the connection.
impl Runtime for JoinMeter {
    fn spawn(&self, future: BoxFuture<'static, ()>) {
        tokio::spawn(self.clone().measure_polls(DRIVER_JOIN_POLL_COUNT, future));
    }

    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(deadline)
    }

    fn wrap_udp_socket(&self, socket: std::net::UdpSocket) -> io::Result<Box<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }
}
