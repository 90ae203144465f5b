//! Values that flags and the file parse in the same way.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;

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
