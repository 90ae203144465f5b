//! The `max_sessions` claim: a further session replaces one of its token that is not known to be alive, and is otherwise
//! refused (`journal/token-limits.md`).

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use trackmesh::{ClientOptions, Publisher};
use trackmesh_auth::compute_hash;
use trackmesh_proto::{Rival, SessionLimit, TokenSessions};
use web_transport_moq::noq;

use crate::refusal::Refusal;

/// A QUIC session that answers no `PING` for this long is dead. Its idle timeout is ten times as long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Default)]
pub(crate) struct TokenLimiter(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    sessions: TokenSessions<u64>,
    holders: HashMap<u64, Holder>,
    last_id: u64,
}

#[derive(Clone)]
struct Holder {
    /// `None` on WebSocket, which cannot be probed.
    connection: Option<noq::Connection>,
    replacement: Arc<Notify>,
}

/// One of a token's sessions, until it is dropped.
pub(crate) struct TokenPermit {
    limiter: TokenLimiter,
    id: u64,
    limit: SessionLimit,
    replacement: Arc<Notify>,
}

impl TokenLimiter {
    pub(crate) async fn acquire_permit(
        &self,
        limit: SessionLimit,
        address: IpAddr,
        connection: Option<noq::Connection>,
    ) -> Result<TokenPermit, Refusal> {
        let (client_key, holder) =
            (compute_hash(address.to_string()), Holder { connection, replacement: Arc::default() });
        let dead_ids = self.find_dead_sessions(limit, client_key).await;
        let mut state = self.0.lock();
        state.last_id += 1;
        let id = state.last_id;
        let rivals = state.sessions.list_rivals(limit, client_key, id);
        if !rivals.is_empty() {
            let candidates = rivals.iter().filter(|rival| {
                dead_ids.contains(&rival.id) || state.holders[&rival.id].connection.is_none()
            });
            let rival = candidates
                .min_by_key(|rival| (!dead_ids.contains(&rival.id), !rival.is_same_client, rival.id));
            let rival = rival.ok_or(Refusal::TokenInUse { max_sessions: limit.max_sessions })?;
            state.holders[&rival.id].replacement.notify_one();
            state.remove_session(rival.id);
        }
        let replacement = holder.replacement.clone();
        state.sessions.insert_session(limit, client_key, id);
        state.holders.insert(id, holder);
        Ok(TokenPermit { limiter: self.clone(), id, limit, replacement })
    }

    /// Probes the QUIC sessions of a token that has no room, until all have answered or one has closed.
    async fn find_dead_sessions(&self, limit: SessionLimit, client_key: u64) -> Vec<u64> {
        let count_datagrams = |connection: &noq::Connection| connection.stats().udp_rx.datagrams;
        let connections = {
            let state = self.0.lock();
            let rivals = state.sessions.list_rivals(limit, client_key, 0).into_iter();
            Vec::from_iter(
                rivals.filter_map(|Rival { id, .. }| Some((id, state.holders[&id].connection.clone()?))),
            )
        };
        let mut probes = Vec::from_iter(
            connections.iter().map(|(id, connection)| (*id, connection, count_datagrams(connection))),
        );
        let deadline = Instant::now() + PROBE_TIMEOUT;
        while !probes.is_empty() && Instant::now() < deadline {
            // A path that has closed stays silent.
            probes
                .iter()
                .filter_map(|(_, connection, _)| connection.path(noq::PathId::ZERO))
                .for_each(|path| _ = path.ping());
            sleep(PROBE_INTERVAL).await;
            if let Some((id, _)) =
                connections.iter().find(|(_, connection)| connection.close_reason().is_some())
            {
                return vec![*id];
            }
            probes.retain(|(_, connection, count)| count_datagrams(connection) == *count);
        }
        probes.into_iter().map(|(id, ..)| id).collect()
    }
}

/// Connects the publisher of an encoder whose token has `max_sessions`. Relays count that too, and let it replace the
/// publisher of the encoder's previous session only once that has been idle for 750 ms.
pub(crate) async fn connect_limited_publisher(
    relays: &[String],
    options: &ClientOptions,
) -> Result<Publisher, trackmesh::Error> {
    let deadline = Instant::now() + options.timers.close_timeout;
    loop {
        match Publisher::connect(relays, options.clone()).await {
            Err(_) if Instant::now() < deadline => sleep(options.timers.heartbeat_interval).await,
            result => return result,
        }
    }
}

impl State {
    fn remove_session(&mut self, id: u64) {
        self.sessions.remove_session(id);
        self.holders.remove(&id);
    }
}

impl TokenPermit {
    /// Returns once a newer session has taken this one's permit.
    pub(crate) async fn wait_for_replacement(&self) -> Refusal {
        self.replacement.notified().await;
        Refusal::TokenInUse { max_sessions: self.limit.max_sessions }
    }
}

impl Drop for TokenPermit {
    fn drop(&mut self) {
        self.limiter.0.lock().remove_session(self.id);
    }
}
