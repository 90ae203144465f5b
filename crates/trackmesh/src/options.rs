//! Settings of a client.

use std::fmt;
use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use trackmesh_client_core::limits::{MAX_NAME_BYTES, MAX_TOKEN_BYTES};
use trackmesh_client_core::{ClientConfig, Limits, Timers};

use crate::{Error, TlsConfig};

/// Settings of a client. The defaults suit a loopback relay without credentials.
///
/// ```
/// let options = trackmesh::ClientOptions::default().with_name("scoreboard").with_token("secret");
/// assert!(!format!("{options:?}").contains("secret"));
/// ```
#[derive(Clone)]
#[non_exhaustive]
pub struct ClientOptions {
    /// The name in the relay's logs and admin API.
    pub name: String,
    /// The JWT that grants this client its prefixes.
    pub token: Option<String>,
    /// Without TLS a client dials loopback addresses only, so no token crosses a network in plaintext.
    pub tls: Option<TlsConfig>,
    /// The lag at which the relay skips to the newest group. `None` is just under retention.
    pub max_lag: Option<Duration>,
    /// A subscriber's tracks start at the newest group that is at least this old, or at the oldest retained one.
    pub rewind: Duration,
    /// Of two live publishers of a path, subscribers get the higher; of equal ones, the later. `None` is 128.
    pub source_priority: Option<u8>,
    /// Heartbeat, timeout and retention durations.
    pub timers: Timers,
    /// Resource limits, such as the size of a publisher's cache. That defaults to a quarter of the
    /// memory that the process may use.
    pub limits: Limits,
    /// Where a gateway serves its admin API. Relays list it if the token has the `gateway` claim.
    #[doc(hidden)]
    pub admin_address: String,
}

impl Default for ClientOptions {
    fn default() -> Self {
        static CACHE_BYTES: LazyLock<usize> = LazyLock::new(trackmesh_transport::compute_default_cache_bytes);
        let (name, token, tls, max_lag, source_priority, timers, admin_address) = Default::default();
        let limits = Limits::default().with_cache_bytes(*CACHE_BYTES);
        Self {
            name,
            token,
            tls,
            max_lag,
            rewind: Duration::ZERO,
            source_priority,
            timers,
            limits,
            admin_address,
        }
    }
}

impl ClientOptions {
    /// Sets [`Self::name`].
    #[must_use]
    pub fn with_name(self, name: impl Into<String>) -> Self {
        Self { name: name.into(), ..self }
    }

    /// Sets [`Self::token`].
    #[must_use]
    pub fn with_token(self, token: impl Into<String>) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// Sets [`Self::tls`].
    #[must_use]
    pub fn with_tls(self, tls: TlsConfig) -> Self {
        Self { tls: Some(tls), ..self }
    }

    /// Sets [`Self::max_lag`].
    #[must_use]
    pub fn with_max_lag(self, max_lag: Duration) -> Self {
        Self { max_lag: Some(max_lag), ..self }
    }

    /// Sets [`Self::rewind`].
    #[must_use]
    pub fn with_rewind(self, rewind: Duration) -> Self {
        Self { rewind, ..self }
    }

    /// Sets [`Self::source_priority`].
    #[must_use]
    pub fn with_source_priority(self, source_priority: u8) -> Self {
        Self { source_priority: Some(source_priority), ..self }
    }

    /// Sets [`Self::timers`].
    #[must_use]
    pub fn with_timers(self, timers: Timers) -> Self {
        Self { timers, ..self }
    }

    /// Sets [`Self::limits`].
    #[must_use]
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// Validates the options and returns the part that a state machine uses.
    pub(crate) fn build_config(&self) -> Result<ClientConfig, Error> {
        let Self { name, token, max_lag, rewind, source_priority, timers, limits, admin_address, tls: _ } =
            self.clone();
        let token = token.unwrap_or_default();
        for (field, value, max_bytes) in [("name", &name, MAX_NAME_BYTES), ("token", &token, MAX_TOKEN_BYTES)]
        {
            if value.len() > max_bytes {
                let message = format!("`{field}` has {} bytes, the limit is {max_bytes}", value.len());
                return Err(Error::InvalidOptions(message));
            }
        }
        timers.validate().map_err(|error| Error::InvalidOptions(error.to_string()))?;
        let source_priority = source_priority.unwrap_or(trackmesh_client_core::DEFAULT_PRIORITY);
        let client_id = crate::driver::generate_seed();
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let clock_offset =
            unix_time.saturating_sub(Duration::from_micros(trackmesh_transport::read_clock().as_micros()));
        Ok(ClientConfig {
            client_id,
            name,
            token,
            admin_address,
            max_lag,
            rewind,
            source_priority,
            clock_offset,
            timers,
            limits,
        })
    }
}

impl fmt::Debug for ClientOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientOptions")
            .field("name", &self.name)
            .field("token", &self.token.as_ref().map(|_| "<redacted>"))
            .field("tls", &self.tls)
            .field("max_lag", &self.max_lag)
            .field("source_priority", &self.source_priority)
            .field("timers", &self.timers)
            .field("limits", &self.limits)
            .finish()
    }
}
