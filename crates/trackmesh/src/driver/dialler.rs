//! Opens streams to one relay.

use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};

use crate::transport::{dial_plaintext, dial_tls, validate_address};
use crate::{Error, TlsConfig};

pub(super) trait Transport: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Transport for T {}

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
