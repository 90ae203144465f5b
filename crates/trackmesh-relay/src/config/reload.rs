//! Reading the configuration again. Each file succeeds or fails by itself, so that none blocks a revocation.

use anyhow::anyhow;

use super::file::{Settings, TlsSettings};
use super::{Config, Credentials, SettingSources, load_tls};

/// A configuration to apply, and the errors of the files whose last good content it has.
type Reload = (Config, Vec<anyhow::Error>);

impl Config {
    /// Loads the same sources again. If the settings are invalid, the files that the previous ones name are still read.
    pub(crate) fn reload(&self) -> Reload {
        self.reload_settings().unwrap_or_else(|error| {
            let (credentials, mut errors) = self.reload_credentials(&self.settings);
            errors.insert(0, error);
            let config = Self::from_settings(self.settings.clone(), credentials, self.flags.clone());
            (
                config
                    .map_err(|error| error.error)
                    .expect("the settings were valid with the same id and kinds of credential"),
                errors,
            )
        })
    }

    /// Fails if the settings are invalid, or if one that requires a restart has changed.
    fn reload_settings(&self) -> anyhow::Result<Reload> {
        let sources = SettingSources::read(&self.flags)?;
        let (credentials, errors) = self.reload_credentials(&sources.settings);
        let config = Self::from_settings(sources.settings.clone(), credentials, self.flags.clone())
            .map_err(|error| sources.locate_error(error))?;
        let changes = [
            ("`id`", config.protocol.id != self.protocol.id),
            ("`listen`", config.listen != self.listen),
            ("`admin`", config.admin != self.admin),
            ("`threads`", config.threads != self.threads),
            ("`min_threads`", config.min_threads != self.min_threads),
            ("whether TLS is in use", config.settings.tls.ca.is_some() != self.tls.is_some()),
        ];
        match changes.into_iter().find(|(_, has_changed)| *has_changed) {
            Some((setting, _)) => Err(anyhow!("changing {setting} requires a restart")),
            None => Ok((config, errors)),
        }
    }

    fn reload_credentials(&self, settings: &Settings) -> (Credentials, Vec<anyhow::Error>) {
        let (access, errors) = self.access.reload_files(&settings.auth);
        let mut errors = Vec::from_iter(errors.into_iter().map(anyhow::Error::new));
        let tls = load_tls(&settings.tls).map_err(|error| error.error).and_then(|tls| {
            tls.iter().try_for_each(|tls| tls.check_id(&self.protocol.id))?;
            Ok(tls)
        });
        let tls = tls.unwrap_or_else(|error| {
            errors.push(error);
            // The CA file and the certificate's files do not depend on each other. A revocation comes first.
            let (previous, TlsSettings { ca, cert, key }) = (self.tls.as_ref()?, &settings.tls);
            ca.as_ref()
                .and_then(|path| previous.reload_authorities(path).ok())
                .or_else(|| previous.reload_certificate(cert.as_ref()?, key.as_ref()?).ok())
                .or_else(|| Some(previous.clone()))
        });
        (Credentials { tls, access }, errors)
    }
}
