//! Opens streams to one relay.

use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use trackmesh_transport::{Resolver, validate_address};

use crate::{Error, TlsConfig};

pub(super) trait Transport: AsyncRead + AsyncWrite + Send {
    fn get_socket(&self) -> &TcpStream;
}

impl Transport for TcpStream {
    fn get_socket(&self) -> &TcpStream {
        self
    }
}

impl Transport for TlsStream<TcpStream> {
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

pub(super) type Stream = Pin<Box<dyn Transport>>;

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
    pub async fn open_stream(self) -> io::Result<impl Future<Output = io::Result<Stream>>> {
        let targets = self.resolver.list_targets().await?;
        Ok(async move {
            Ok(match &self.tls {
                Some(tls) => Box::pin(self.resolver.dial_tls(targets, tls).await?) as Stream,
                None => Box::pin(self.resolver.dial_plaintext(targets).await?),
            })
        })
    }
}
