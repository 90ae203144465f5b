//! The addresses of relays, and the proxies on the links that need one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use trackmesh_trace::{Action, Fault, Link, Trace};

use crate::pool::RuntimePool;
use crate::proxy::{LinkConditions, LinkProxy};
use crate::shard::Shard;

/// Where one relay runs.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct RelayLocation {
    pub shard: usize,
    /// What peers and clients dial.
    pub address: SocketAddr,
    /// Always on loopback: only the relay's own shard reads it.
    pub admin_address: SocketAddr,
}

/// Returns what to bind in order to be reached at `address`, which may be translated on the way.
pub(crate) fn to_listen_address(address: SocketAddr) -> SocketAddr {
    match address.ip() {
        ip if ip.is_loopback() => address,
        IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        IpAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}

/// One port that the kernel gives to no other replay. Every listener of a local replay uses it, each
/// on its own address in 127.0.0.0/8, so an address stays reserved while its relay is down.
pub(crate) struct PortReservation {
    port: u16,
    _socket: Socket,
}

impl PortReservation {
    pub fn create() -> Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).context("cannot reserve a port")?;
        let port = socket.local_addr()?.as_socket().expect("the socket is IPv4").port();
        Ok(Self { port, _socket: socket })
    }

    pub fn locate_relays(&self, relay_shards: &[usize]) -> Vec<RelayLocation> {
        const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 1, 0, 0).to_bits();
        let build_address = |offset| (Ipv4Addr::from_bits(FIRST_ADDRESS + offset), self.port).into();
        let locate_relay = |(&shard, relay): (&usize, u32)| RelayLocation {
            shard,
            address: build_address(2 * relay),
            admin_address: build_address(2 * relay + 1),
        };
        relay_shards.iter().zip(0..).map(locate_relay).collect()
    }
}

/// Returns the conditions of each link, or `None` for a link that needs no proxy.
pub(crate) fn list_link_conditions(trace: &Trace, emulates_delay: bool) -> Vec<Option<LinkConditions>> {
    let conditions = trace.links.iter().map(|link| LinkConditions {
        round_trip_time: Duration::from_micros(if emulates_delay { link.rtt } else { 0 }),
        bytes_per_second: link.mbit_s.map(|mbit_s| mbit_s * 1e6 / 8.0),
    });
    let mut conditions: Vec<_> =
        conditions.map(|link| (link != LinkConditions::default()).then_some(link)).collect();
    for event in &trace.events {
        if let Action::Fault(Fault::Cut { link }) = event.action {
            conditions[link].get_or_insert_default();
        }
    }
    conditions
}

/// Starts the proxy of each link that needs one and that a relay of `shard` dials.
pub(crate) fn start_proxies(shard: &Shard, pool: &mut RuntimePool) -> Result<Vec<Option<LinkProxy>>> {
    let conditions = list_link_conditions(&shard.trace, shard.options.emulates_delay);
    let start_proxy = |(link, conditions): (&Link, Option<LinkConditions>)| {
        let Some(conditions) = conditions.filter(|_| shard.has_relay(link.from)) else { return Ok(None) };
        let runtime = pool.select_runtime()?;
        let _context = runtime.enter();
        LinkProxy::start(shard.locations[link.to].address, conditions)
            .map(Some)
            .context("cannot start a link proxy")
    };
    shard.trace.links.iter().zip(conditions).map(start_proxy).collect()
}
