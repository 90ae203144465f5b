//! Opens streams to one relay.

use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use trackmesh_transport::{dial_plaintext, dial_tls, validate_address};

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
    tls: Option<TlsConfig>,
}

impl Dialler {
    pub fn new(address: String, tls: Option<TlsConfig>) -> Result<Self, Error> {
        validate_address(&address).map_err(|error| Error::InvalidOptions(error.to_string()))?;
        Ok(Self { address, tls })
    }

    pub async fn open_stream(self) -> io::Result<Stream> {
        Ok(match &self.tls {
            Some(tls) => Box::pin(dial_tls(&self.address, tls).await?),
            None => Box::pin(dial_plaintext(&self.address).await?),
        })
    }
}
