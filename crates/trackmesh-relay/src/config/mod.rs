//! A relay's configuration: flags override environment variables, which override the file.

mod file;
mod flags;
mod reload;
mod summary;
mod values;

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::anyhow;
pub(crate) use file::PeerConfig;
use file::{ConfigFile, Settings, TlsSettings};
pub use flags::Flags;
use rustc_hash::FxHashSet;
use trackmesh_auth::{AccessPolicy, RelayTls};
use trackmesh_proto::{RelayConfig, RelayId};
use trackmesh_service::{count_session_descriptors, raise_descriptor_limit};
use trackmesh_transport::{CongestionControl, compute_default_cache_bytes};
use values::ListenAddress;
pub(crate) use values::RemoteAddress;

const DEFAULT_PORT: u16 = 4443;
const DEFAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Validated settings, with the certificates and keys loaded. `Display` gives a one-line summary.
#[derive(Clone)]
pub struct Config {
    flags: Flags,
    /// What a reload falls back to if the file is invalid.
    settings: Settings,
    /// What `verify` compares.
    shared_settings: BTreeMap<String, String>,
    /// `admin_address` is empty unless `admin_advertise` is set.
    pub(crate) protocol: RelayConfig,
    pub(crate) listen: SocketAddr,
    pub(crate) admin: SocketAddr,
    pub(crate) threads: Option<NonZeroUsize>,
    pub(crate) min_threads: Option<NonZeroUsize>,
    /// `None` is BBR if the kernel allows it.
    pub(crate) congestion_control: Option<CongestionControl>,
    pub(crate) drain_timeout: Duration,
    pub(crate) peers: Vec<PeerConfig>,
    pub(crate) tls: Option<RelayTls>,
    pub(crate) access: AccessPolicy,
}

/// An error about the setting with the dotted name `key`.
struct SettingError {
    key: String,
    error: anyhow::Error,
}

impl SettingError {
    fn new(key: impl Into<String>, error: impl Into<anyhow::Error>) -> Self {
        Self { key: key.into(), error: error.into() }
    }
}

/// The settings of the file and the flags, and where each came from.
struct SettingSources<'a> {
    settings: Settings,
    file: Option<ConfigFile<'a>>,
    overridden_keys: Vec<&'static str>,
}

impl<'a> SettingSources<'a> {
    fn read(flags: &'a Flags) -> anyhow::Result<Self> {
        let file = flags.config.as_deref().map(ConfigFile::read).transpose()?;
        let mut settings = file.as_ref().map(ConfigFile::parse_settings).transpose()?.unwrap_or_default();
        if file.as_ref().and_then(|file| file.locate_key("limits.cache_bytes")).is_none() {
            settings.limits.cache_bytes = compute_default_cache_bytes();
        }
        let overridden_keys = flags.clone().override_settings(&mut settings);
        Ok(Self { settings, file, overridden_keys })
    }

    /// Adds the line of a value that came from the file.
    fn locate_error(&self, SettingError { key, error }: SettingError) -> anyhow::Error {
        let is_from_file = !self.overridden_keys.iter().any(|overridden| key.starts_with(overridden));
        match self.file.as_ref().filter(|_| is_from_file).and_then(|file| file.locate_key(&key)) {
            Some(location) => error.context(location),
            None => error,
        }
    }
}

/// The content of the files that the settings name.
struct Credentials {
    tls: Option<RelayTls>,
    access: AccessPolicy,
}

impl Credentials {
    fn load(settings: &Settings, is_check: bool) -> Result<Self, SettingError> {
        let tls = load_tls(&settings.tls)?;
        let id = settings.id.as_ref().or(tls.as_ref().map(|tls| &tls.id));
        let access =
            AccessPolicy::load_deny_list(&settings.auth, id.filter(|_| !is_check).map(RelayId::as_str))
                .map_err(|error| SettingError::new("auth.deny_list", error))?
                .load_token_keys(&settings.auth)
                .map_err(|error| SettingError::new("auth.token_keys", error))?;
        Ok(Self { tls, access })
    }
}

impl Config {
    /// Reads the file that `flags` names, applies `flags`, and loads the credentials. An error about
    /// a value from the file names its line.
    pub fn load(flags: Flags) -> anyhow::Result<Self> {
        Self::load_sources(flags, false)
    }

    /// Like [`Self::load`], but leaves the saved copy of a polled deny list alone. Returns the one-line summary.
    pub fn check(flags: Flags) -> anyhow::Result<String> {
        Ok(Self::load_sources(flags, true)?.to_string())
    }

    /// Returns this configuration with the next list from the deny list's URL. Cancel safe.
    pub(crate) async fn wait_for_deny_list(&self) -> Self {
        let access = self.access.wait_for_deny_list().await;
        let denied_prefixes = access.deny_list.prefixes.clone().into();
        Self { protocol: RelayConfig { denied_prefixes, ..self.protocol.clone() }, access, ..self.clone() }
    }

    fn load_sources(flags: Flags, is_check: bool) -> anyhow::Result<Self> {
        let sources = SettingSources::read(&flags)?;
        Credentials::load(&sources.settings, is_check)
            .and_then(|credentials| Self::from_settings(sources.settings.clone(), credentials, flags.clone()))
            .map_err(|error| sources.locate_error(error))
    }

    /// Returns the name of the TCP congestion control algorithm that new sessions get, if it is known.
    pub(crate) fn get_congestion_control(&self) -> Option<String> {
        Some(self.congestion_control.clone().or_else(CongestionControl::detect_default)?.as_str().into())
    }

    fn from_settings(
        settings: Settings,
        Credentials { tls, access }: Credentials,
        flags: Flags,
    ) -> Result<Self, SettingError> {
        let id = settings.id.clone().or_else(|| Some(tls.as_ref()?.id.clone()));
        let id = id.ok_or_else(|| {
            SettingError::new("id", anyhow!("`id` is missing; set --id, TRACKMESH_ID or `id` in the file"))
        })?;
        let get_address = |address: Option<ListenAddress>, default_port| {
            address.map_or((Ipv4Addr::LOCALHOST, default_port).into(), |address| address.0)
        };
        let defaults = RelayConfig::new(id);
        let config = Self {
            flags,
            settings: settings.clone(),
            shared_settings: summary::list_shared_settings(&settings),
            protocol: RelayConfig {
                transit_cost: settings.transit_cost.unwrap_or_default(),
                peer_count: settings.peers.iter().map(PeerConfig::get_min_count).sum(),
                // A failure is reported at start-up.
                session_descriptor_count: raise_descriptor_limit()
                    .map_or(usize::MAX, count_session_descriptors),
                admin_address: settings.admin_advertise.map(|address| address.0).unwrap_or_default(),
                isolation_timeout: settings
                    .isolation_timeout
                    .or(defaults.isolation_timeout)
                    .filter(|timeout| !timeout.is_zero()),
                denied_prefixes: access.deny_list.prefixes.clone().into(),
                timers: settings.timers,
                limits: settings.limits,
                ..defaults
            },
            listen: get_address(settings.listen, DEFAULT_PORT),
            admin: get_address(settings.admin, 0),
            threads: settings.threads,
            min_threads: settings.min_threads,
            congestion_control: settings.congestion_control,
            drain_timeout: settings.drain_timeout.unwrap_or(DEFAULT_DRAIN_TIMEOUT),
            peers: settings.peers,
            tls,
            access,
        };
        config
            .protocol
            .timers
            .validate()
            .map_err(|error| SettingError::new(format!("timers.{}", error.name), error))?;
        config.check_credentials()?;
        config.check_peers()?;
        Ok(config)
    }

    fn check_credentials(&self) -> Result<(), SettingError> {
        let Self { listen, admin, .. } = self;
        if let Some(tls) = &self.tls {
            tls.check_id(&self.protocol.id).map_err(|error| SettingError::new("id", error))?;
        } else if !is_loopback(*listen) {
            return Err(require_tls("listen", &format!("the non-loopback `listen` address {listen}")));
        } else if self.access.token_verifier.is_some() {
            return Err(require_tls("auth.token_keys", "a token key"));
        }
        if !is_loopback(*admin) && self.access.token_verifier.is_none() {
            let error = anyhow!("the non-loopback `admin` address {admin} requires TLS and a token key");
            return Err(SettingError::new("admin", error));
        }
        Ok(())
    }

    fn check_peers(&self) -> Result<(), SettingError> {
        let mut addresses = FxHashSet::default();
        for (index, peer @ PeerConfig { address: RemoteAddress(address), .. }) in
            self.peers.iter().enumerate()
        {
            let key = format!("peers.{index}.address");
            if !addresses.insert(address) {
                return Err(SettingError::new(key, anyhow!("peer {address} is listed twice")));
            }
            if peer.count.is_some() && address.parse::<SocketAddr>().is_ok() {
                return Err(SettingError::new(
                    key,
                    anyhow!("`count` requires a DNS name, and {address} is none"),
                ));
            }
            if peer.min_count.is_some_and(|min_count| peer.count.is_none_or(|count| min_count > count.get()))
            {
                let error = anyhow!("`min_count` requires a `count` that is at least as high");
                return Err(SettingError::new(format!("peers.{index}.min_count"), error));
            }
            if self.tls.is_none() && address.parse().is_ok_and(|address| !is_loopback(address)) {
                return Err(require_tls(&key, &format!("the non-loopback peer {address}")));
            }
        }
        Ok(())
    }
}

impl fmt::Display for Config {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let access = match (&self.tls, &self.access.token_verifier) {
            (None, _) => "plaintext on loopback, no authentication",
            (Some(_), None) => "TLS, relays only (no token key)",
            (Some(_), Some(_)) => "TLS, relays and clients with a token",
        };
        let Self { protocol: RelayConfig { id, .. }, listen, admin, peers, .. } = self;
        let peer_count = peers.len();
        write!(formatter, "id {id}, listen {listen}, admin {admin}, peers {peer_count}, {access}")
    }
}

fn load_tls(settings: &TlsSettings) -> Result<Option<RelayTls>, SettingError> {
    let result = match (&settings.ca, &settings.cert, &settings.key) {
        (None, None, None) => return Ok(None),
        (Some(ca), Some(cert), Some(key)) => RelayTls::load_files(ca, cert, key).map_err(Into::into),
        (None, ..) => Err(anyhow!("TLS also requires `tls.ca` (--tls-ca)")),
        (_, None, _) => Err(anyhow!("TLS also requires `tls.cert` (--tls-cert)")),
        (.., None) => Err(anyhow!("TLS also requires `tls.key` (--tls-key)")),
    };
    result.map(Some).map_err(|error| SettingError::new("tls", error))
}

fn require_tls(key: &str, subject: &str) -> SettingError {
    let error = anyhow!("{subject} requires TLS: set --tls-ca, --tls-cert and --tls-key, or `[tls]`");
    SettingError::new(key, error)
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}
