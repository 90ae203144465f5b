//! The host list, and the addresses that it gives to relays.

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use trackmesh_trace::Trace;

use crate::network::RelayLocation;
use crate::placement::place_on_hosts;

/// One line for each host, `NAME` or `NAME CORES`. Blank lines and `#` comments are ignored.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct HostList(Vec<Host>);

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
struct Host {
    name: String,
    core_count: u64,
}

impl FromStr for HostList {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut hosts = Vec::new();
        for (line, line_number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
            let fields = Vec::from_iter(line.split_whitespace().take_while(|field| !field.starts_with('#')));
            let core_count = fields.get(1).unwrap_or(&"1").parse().map(NonZero::<u64>::get);
            match (&*fields, core_count) {
                ([], _) => {}
                ([name] | [name, _], Ok(core_count)) => {
                    hosts.push(Host { name: name.to_string(), core_count })
                }
                _ => bail!(
                    "line {line_number} is {line:?}, expected a host and an optional positive core count"
                ),
            }
        }
        ensure!(!hosts.is_empty(), "the host list is empty");
        Ok(Self(hosts))
    }
}

impl HostList {
    pub fn list_names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(|host| &*host.name)
    }

    /// Fails unless a host has `index`.
    pub fn check_index(&self, index: usize) -> Result<()> {
        ensure!(index < self.0.len(), "host index is {index}, and the host list has {} hosts", self.0.len());
        Ok(())
    }

    /// Returns the host index of each relay.
    pub fn place_relays(&self, trace: &Trace) -> Vec<usize> {
        place_on_hosts(trace, self.0.iter().map(|host| host.core_count).collect())
    }

    /// Returns the first address of each host, with `port`.
    pub(super) fn resolve_addresses(&self, port: u16) -> Result<Vec<SocketAddr>> {
        let resolve_address = |name: &str| {
            let addresses = (name, port).to_socket_addrs();
            let address = addresses.with_context(|| format!("cannot resolve host {name:?}"))?.next();
            address.with_context(|| format!("host {name:?} has no address"))
        };
        self.list_names().map(resolve_address).collect()
    }
}

/// Gives each relay the next two ports of its host, starting at the port in `host_addresses`.
pub(super) fn locate_relays(
    relay_hosts: Vec<usize>,
    mut host_addresses: Vec<SocketAddr>,
) -> Result<Vec<RelayLocation>> {
    let locate_relay = |shard: usize| {
        let address = host_addresses[shard];
        let next_port = address.port().checked_add(2);
        host_addresses[shard]
            .set_port(next_port.with_context(|| format!("the ports of host {shard} exceed 65535"))?);
        let admin_ip = if address.ip().is_loopback() { address.ip() } else { Ipv4Addr::LOCALHOST.into() };
        Ok(RelayLocation { shard, address, admin_address: (admin_ip, address.port() + 1).into() })
    };
    relay_hosts.into_iter().map(locate_relay).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_byte_order_mark_crlf_blank_lines_and_comments() -> Result<()> {
        assert_eq!("\u{feff}a 4\r\n\r\n# edge\r\n b # small\r\n".parse::<HostList>()?, "a 4\nb 1".parse()?);
        Ok(())
    }

    #[test]
    fn names_the_line_with_an_invalid_core_count() {
        let error = "a\nb 0".parse::<HostList>().unwrap_err();
        assert!(error.to_string().starts_with(r#"line 2 is "b 0""#), "{error}");
    }
}
