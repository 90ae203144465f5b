//! Opens connections to one relay.

use std::io;

use trackmesh_transport::{Resolver, validate_address};

use crate::{Error, TlsConfig};

pub(super) type Connection = trackmesh_transport::Connection<tokio::net::TcpStream>;

#[derive(Clone)]
pub(super) struct Dialler {
    pub address: String,
    pub resolver: Resolver,
    tls: Option<TlsConfig>,
}

impl Dialler {
    pub fn new(address: String, tls: Option<TlsConfig>) -> Result<Self, Error> {
        validate_address(&address).map_err(|error| Error::InvalidOptions(error.to_string()))?;
        Ok(Self { resolver: Resolver::new(&address), address, tls })
    }

    /// Resolves the address, and returns the future of the handshakes.
    pub async fn open_connection(self) -> io::Result<impl Future<Output = io::Result<Connection>>> {
        let targets = self.resolver.list_targets().await?;
        Ok(async move { Ok(self.resolver.dial_connection(targets, self.tls.as_ref()).await?.0) })
    }
}
