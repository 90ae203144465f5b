//! The TOML configuration file.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, Read};
use std::num::{NonZeroU8, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use toml::de::DeTable;
use trackmesh_admin::configuration::parse_group;
use trackmesh_auth::{AccessSettings, is_url};
use trackmesh_proto::{Limits, RelayId, Timers};
use trackmesh_service::redact_urls;
use trackmesh_transport::CongestionControl;

use super::values::{ListenAddress, RemoteAddress};

/// A file with 10,000 peers takes under 1 MiB.
const MAX_FILE_BYTES: u64 = 4 << 20;

/// The settings as written, before defaults and checks that involve several of them.
#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Settings {
    #[serde(deserialize_with = "parse_optional")]
    pub id: Option<RelayId>,
    #[serde(deserialize_with = "parse_optional")]
    pub listen: Option<ListenAddress>,
    #[serde(deserialize_with = "parse_optional")]
    pub admin: Option<ListenAddress>,
    #[serde(deserialize_with = "parse_optional")]
    pub admin_advertise: Option<RemoteAddress>,
    #[serde(deserialize_with = "parse_optional_group")]
    pub group: Option<String>,
    pub transit_cost: Option<u32>,
    pub threads: Option<NonZeroUsize>,
    pub min_threads: Option<NonZeroUsize>,
    #[serde(deserialize_with = "parse_optional")]
    pub congestion_control: Option<CongestionControl>,
    #[serde(with = "humantime_serde")]
    pub drain_timeout: Option<Duration>,
    #[serde(with = "humantime_serde")]
    pub isolation_timeout: Option<Duration>,
    pub peers: Vec<PeerConfig>,
    pub tls: TlsSettings,
    pub auth: AccessSettings,
    #[serde(deserialize_with = "parse_timers")]
    pub timers: Timers,
    #[serde(deserialize_with = "parse_limits")]
    pub limits: Limits,
}

/// A relay to dial.
#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, expecting = "a `[[peers]]` table with an `address`")]
pub(crate) struct PeerConfig {
    #[serde(deserialize_with = "parse_string")]
    pub address: RemoteAddress,
    pub cost: Option<NonZeroU32>,
    #[serde(default, with = "humantime_serde")]
    pub max_lag: Option<Duration>,
    /// With how many of the relays at the addresses of a name to link.
    pub count: Option<NonZeroU8>,
    pub min_count: Option<u8>,
}

impl PeerConfig {
    pub fn get_count(&self) -> usize {
        self.count.map_or(1, |count| count.get().into())
    }

    /// Returns the links without which the relay does not become ready.
    pub fn get_min_count(&self) -> usize {
        self.min_count.map_or(self.get_count(), Into::into)
    }
}

impl Display for PeerConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, cost, max_lag, count, min_count } = self;
        formatter.write_str(&address.0)?;
        cost.iter().try_for_each(|cost| write!(formatter, " cost={cost}"))?;
        count.iter().try_for_each(|count| write!(formatter, " count={count}"))?;
        min_count.iter().try_for_each(|count| write!(formatter, " min_count={count}"))?;
        max_lag.iter().try_for_each(|max_lag| write!(formatter, " max_lag={max_lag:?}"))
    }
}

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a `[tls]` table")]
pub(super) struct TlsSettings {
    pub ca: Option<PathBuf>,
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

/// Defines `$function`, which parses a table into `$target`. An absent key has the default of `$target`.
/// `$list_function` returns the name and the value of each key that differs from that.
/// serde's `remote` attribute cannot construct a `#[non_exhaustive]` struct.
macro_rules! define_table_parser {
    (fn $function:ident, $list_function:ident -> $target:ty as $table:ident { $(#[$parser:meta] $field:ident: $type:ty,)* }) => {
        pub(super) fn $list_function(target: &$target) -> impl Iterator<Item = (&'static str, String)> {
            let defaults = <$target>::default();
            let values = [$((stringify!($field), target.$field != defaults.$field, format!("{:?}", target.$field)),)*];
            values.into_iter().filter_map(|(name, is_changed, value)| is_changed.then_some((name, value)))
        }

        fn $function<'de, D: Deserializer<'de>>(deserializer: D) -> Result<$target, D::Error> {
            #[derive(Deserialize)]
            #[serde(default, deny_unknown_fields)]
            struct $table {
                $(#[$parser] $field: $type,)*
            }

            impl Default for $table {
                fn default() -> Self {
                    Self { $($field: <$target>::default().$field,)* }
                }
            }

            let (table, mut target) = ($table::deserialize(deserializer)?, <$target>::default());
            $(target.$field = table.$field;)*
            Ok(target)
        }
    };
}

define_table_parser!(fn parse_timers, list_changed_timers -> Timers as TimerSettings {
    #[serde(with = "humantime_serde")]
    retention: Duration,
    #[serde(with = "humantime_serde")]
    cache_duration: Duration,
    #[serde(with = "humantime_serde")]
    flush_interval: Duration,
    #[serde(with = "humantime_serde")]
    batch_interval: Duration,
    #[serde(with = "humantime_serde")]
    heartbeat_interval: Duration,
    #[serde(with = "humantime_serde")]
    unusable_timeout: Duration,
    #[serde(with = "humantime_serde")]
    close_timeout: Duration,
    #[serde(with = "humantime_serde")]
    grace_period: Duration,
    #[serde(with = "humantime_serde")]
    park_duration: Duration,
    #[serde(with = "humantime_serde")]
    tombstone_duration: Duration,
});

define_table_parser!(fn parse_limits, list_changed_limits -> Limits as LimitSettings {
    #[serde(deserialize_with = "convert_from::<_, NonZeroUsize, _>")]
    max_sessions: usize,
    #[serde(deserialize_with = "convert_from::<_, NonZeroUsize, _>")]
    max_client_prefixes: usize,
    #[serde(deserialize_with = "convert_from::<_, NonZeroU32, _>")]
    max_client_edit_rate: u32,
    #[serde(deserialize_with = "convert_from::<_, NonZeroUsize, _>")]
    max_client_routes: usize,
    #[serde(deserialize_with = "convert_from::<_, NonZeroUsize, _>")]
    max_relay_entries: usize,
    #[serde(deserialize_with = "parse_byte_size")]
    cache_bytes: usize,
    #[serde(deserialize_with = "parse_byte_size")]
    max_group_bytes: usize,
    #[serde(deserialize_with = "parse_byte_size")]
    max_output_bytes_per_second: usize,
});

pub(super) struct ConfigFile<'a> {
    path: &'a Path,
    text: String,
}

impl<'a> ConfigFile<'a> {
    pub fn read(path: &'a Path) -> anyhow::Result<Self> {
        let text = File::open(path)
            .and_then(|file| io::read_to_string(file.take(MAX_FILE_BYTES + 1)))
            .with_context(|| format!("cannot read configuration file {path:?}"))?;
        ensure!(
            text.len() as u64 <= MAX_FILE_BYTES,
            "configuration file {path:?} exceeds {MAX_FILE_BYTES} bytes"
        );
        Ok(Self { path, text })
    }

    /// Returns the settings, with relative paths joined to the file's directory.
    pub fn parse_settings(&self) -> anyhow::Result<Settings> {
        let mut settings: Settings = toml::from_str(&self.text)
            .map_err(|error| anyhow!(redact_urls(&error.to_string())))
            .with_context(|| self.path.display().to_string())?;
        let directory = self.path.parent().unwrap_or(Path::new(""));
        let Settings { tls, auth, .. } = &mut settings;
        let deny_list = auth.deny_list.as_mut().filter(|location| !is_url(location));
        let optional_paths =
            [&mut tls.ca, &mut tls.cert, &mut tls.key, &mut auth.deny_list_ca, &mut auth.state_directory];
        for path in optional_paths.into_iter().flatten().chain(deny_list).chain(&mut auth.token_keys) {
            *path = directory.join(&*path);
        }
        Ok(settings)
    }

    /// Returns the file name, line number and text of the value of a dotted `key`, if the file has it.
    pub fn locate_key(&self, key: &str) -> Option<String> {
        let table = DeTable::parse(&self.text).ok()?;
        let mut segments = key.split('.');
        let first_value = table.get_ref().get(segments.next()?)?;
        let value = segments.try_fold(first_value, |value, segment| match segment.parse::<usize>() {
            Ok(index) => value.get_ref().get(index),
            Err(_) => value.get_ref().get(segment),
        })?;
        let line_index = self.text[..value.span().start].matches('\n').count();
        let line = redact_urls(self.text.lines().nth(line_index)?.trim());
        Some(format!("{}, line {} (`{line}`)", self.path.display(), line_index + 1))
    }
}

fn parse_string<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(deserializer: D) -> Result<T, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}

fn parse_optional<'de, D, T>(deserializer: D) -> Result<Option<T>, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err: Display>,
{
    parse_string(deserializer).map(Some)
}

fn parse_optional_group<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    parse_group(&String::deserialize(deserializer)?).map(Some).map_err(D::Error::custom)
}

fn convert_from<'de, D, Source, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    Source: Deserialize<'de> + Into<T>,
{
    Source::deserialize(deserializer).map(Source::into)
}

/// Accepts a positive integer, or a string with a unit such as `"512 MiB"`.
fn parse_byte_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    match bytesize::ByteSize::deserialize(deserializer)?.as_u64() {
        0 => Err(D::Error::custom("the size is 0 bytes, and must be positive")),
        byte_count => byte_count.try_into().map_err(D::Error::custom),
    }
}
