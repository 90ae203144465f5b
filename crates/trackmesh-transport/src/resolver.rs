//! The addresses of one name, across attempts.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long an attempt waits for a new lookup before it dials the last known addresses.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

/// Resolves one `HOST:PORT` for each attempt. Clones share their state.
#[derive(Clone)]
pub struct Resolver {
    address: Arc<str>,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// The result of the last successful lookup.
    targets: Vec<SocketAddr>,
    lookup_error: String,
    is_lookup_pending: bool,
    connected_target: Option<SocketAddr>,
    /// The next attempt starts after this address.
    refusing_target: Option<SocketAddr>,
}

impl Resolver {
    /// Starts no lookup.
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), state: watch::Sender::default() }
    }

    /// Returns the addresses to try, in order. While lookups are slow or fail, they are the last known ones.
    pub async fn list_targets(&self) -> io::Result<Vec<SocketAddr>> {
        match self.address.parse() {
            Ok(target) => Ok(vec![target]),
            Err(_) => {
                let address = self.address.clone();
                self.run_lookup(async move { Ok(lookup_host(&*address).await?.collect()) }).await
            }
        }
    }

    /// Records the address at which an attempt has connected.
    pub(crate) fn record_connection(&self, target: SocketAddr) {
        self.state
            .send_modify(|state| (state.connected_target, state.refusing_target) = (Some(target), None));
    }

    /// Makes the next attempt start after the address of the last connection, whose session was refused.
    pub fn record_refusal(&self) {
        self.state.send_modify(|state| state.refusing_target = state.connected_target);
    }

    /// Starts `lookup` unless another is pending. It outlives the call.
    async fn run_lookup(
        &self,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let (sender, mut receiver) = (self.state.clone(), self.state.subscribe());
        if sender.send_if_modified(|state| !std::mem::replace(&mut state.is_lookup_pending, true)) {
            let task = tokio::spawn(async move {
                let result = lookup.await;
                sender.send_modify(|state| {
                    state.is_lookup_pending = false;
                    match result {
                        Ok(targets) => state.targets = targets,
                        Err(error) => state.lookup_error = error.to_string(),
                    }
                });
            });
            let _ = timeout(LOOKUP_TIMEOUT, task).await;
        }
        let state = receiver.wait_for(|state| !(state.is_lookup_pending && state.targets.is_empty())).await;
        let state = state.expect("`self` has a sender");
        let mut targets = state.targets.clone();
        let refusing_index = targets.iter().position(|target| Some(*target) == state.refusing_target);
        targets.rotate_left(refusing_index.map_or(0, |index| index + 1));
        if targets.is_empty() { Err(io::Error::other(state.lookup_error.clone())) } else { Ok(targets) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(6);

    fn build_targets(ports: &[u16]) -> Vec<SocketAddr> {
        ports.iter().map(|port| ([127, 0, 0, 1], *port).into()).collect()
    }

    async fn run_slow_lookup(ports: &[u16]) -> io::Result<Vec<SocketAddr>> {
        sleep(SLOW_LOOKUP_DURATION).await;
        Ok(build_targets(ports))
    }

    #[tokio::test(start_paused = true)]
    async fn returns_the_last_known_addresses_while_lookups_are_slow_or_fail() {
        let (resolver, start) = (Resolver::new("relay:1"), Instant::now());
        assert_eq!(resolver.run_lookup(run_slow_lookup(&[1])).await.unwrap(), build_targets(&[1]));
        assert_eq!(resolver.run_lookup(run_slow_lookup(&[2])).await.unwrap(), build_targets(&[1]));
        assert_eq!(start.elapsed(), SLOW_LOOKUP_DURATION + LOOKUP_TIMEOUT);
        sleep(SLOW_LOOKUP_DURATION).await;
        let failed_lookup = async { Err(io::ErrorKind::TimedOut.into()) };
        assert_eq!(resolver.run_lookup(failed_lookup).await.unwrap(), build_targets(&[2]));
    }

    #[tokio::test(start_paused = true)]
    async fn starts_after_the_address_that_refused_a_session() {
        let resolver = Resolver::new("relay:1");
        resolver.record_connection(build_targets(&[2])[0]);
        resolver.record_refusal();
        assert_eq!(
            resolver.run_lookup(run_slow_lookup(&[1, 2, 3])).await.unwrap(),
            build_targets(&[3, 1, 2])
        );
    }
}
