//! Values that flags and the file parse in the same way.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;

use socket2::{Domain, SockRef, Socket, Type};

/// `HOST:PORT` to bind, resolved once.
#[derive(Clone, Copy, Debug)]
pub(super) struct ListenAddress(pub SocketAddr);

impl FromStr for ListenAddress {
    type Err = String;

    fn from_str(address: &str) -> Result<Self, String> {
        let resolved = address.parse::<RemoteAddress>()?.0.to_socket_addrs();
        // `localhost` may resolve to both families, and IPv4 sorts first.
        match resolved.map(Iterator::min) {
            Ok(Some(socket_address)) => Ok(Self(socket_address)),
            Ok(None) => Err(format!("address {address:?} resolves to no IP address")),
            Err(error) => Err(format!("cannot resolve address {address:?}: {error}")),
        }
    }
}

/// `HOST:PORT` to dial, resolved at each use.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct RemoteAddress(pub String);

impl FromStr for RemoteAddress {
    type Err = String;

    fn from_str(address: &str) -> Result<Self, String> {
        let address = address.trim();
        trackmesh_transport::validate_address(address).map_err(|error| error.to_string())?;
        Ok(Self(address.into()))
    }
}

/// The name of a TCP congestion control algorithm that the kernel offers to this process.
#[derive(Clone, Debug)]
pub(crate) struct CongestionControl(String);

impl CongestionControl {
    pub fn configure_socket(&self, socket: SockRef<'_>) -> io::Result<()> {
        cfg_select! {
            any(target_os = "linux", target_os = "freebsd") => socket.set_tcp_congestion(self.0.as_bytes()),
            _ => Err(io::Error::other(format!("this system cannot set {:?} on {socket:?}", self.0))),
        }
    }
}

impl FromStr for CongestionControl {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let algorithm = Self(name.into());
        Socket::new(Domain::IPV4, Type::STREAM, None)
            .and_then(|socket| algorithm.configure_socket((&socket).into()))
            .map_err(|error| {
                format!(
                    "congestion control {name:?} is unavailable ({error}); \
                     see `sysctl net.ipv4.tcp_allowed_congestion_control`"
                )
            })?;
        Ok(algorithm)
    }
}
