//! Opens streams to one relay.

use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};

use crate::transport::{dial_plaintext, dial_tls, validate_address};
use crate::{ClientOptions, Error, TlsConfig};

pub(super) trait Transport: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Transport for T {}

pub(super) type Stream = Pin<Box<dyn Transport>>;
type DialFuture = Pin<Box<dyn Future<Output = io::Result<Stream>> + Send>>;

pub(crate) struct Dialler {
    /// Names the relay in errors and logs.
    pub(super) address: String,
    open_stream: Box<dyn Fn() -> DialFuture + Send + Sync>,
}

impl Dialler {
    pub fn new<S, F>(address: String, open_stream: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        let open_stream = Box::new(move || -> DialFuture {
            let stream = open_stream();
            Box::pin(async move { Ok(Box::pin(stream.await?) as Stream) })
        });
        Self { address, open_stream }
    }

    /// Validates `relays`, and returns a TCP or TLS dialler for each.
    pub fn from_addresses(
        relays: impl IntoIterator<Item = impl Into<String>>,
        options: &ClientOptions,
    ) -> Result<Vec<Self>, Error> {
        let diallers =
            relays.into_iter().map(|address| Self::from_address(address.into(), options.tls.clone()));
        let diallers = diallers.collect::<Result<Vec<_>, _>>()?;
        if diallers.is_empty() {
            Err(Error::InvalidOptions("`relays` is empty".into()))
        } else {
            Ok(diallers)
        }
    }

    fn from_address(address: String, tls: Option<TlsConfig>) -> Result<Self, Error> {
        validate_address(&address).map_err(|error| Error::InvalidOptions(error.to_string()))?;
        Ok(match tls {
            Some(tls) => Self::new(address.clone(), move || {
                let (address, tls) = (address.clone(), tls.clone());
                async move { dial_tls(&address, &tls).await }
            }),
            None => Self::new(address.clone(), move || {
                let address = address.clone();
                async move { dial_plaintext(&address).await }
            }),
        })
    }

    pub(super) fn dial(&self) -> DialFuture {
        (self.open_stream)()
    }
}
