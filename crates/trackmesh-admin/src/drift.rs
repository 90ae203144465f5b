//! Finds the relays and gateways whose version, settings, keys or deny list differ from those of their peers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::configuration::ConfigurationStatus;

/// A relay or a gateway.
pub(crate) struct Host<'a> {
    pub name: String,
    pub version: &'a str,
    /// `None` for a version that does not report it.
    pub configuration: Option<&'a ConfigurationStatus>,
}

/// Hosts that share a value which most of those in `scope` do not have.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct Drift {
    pub hosts: Vec<String>,
    /// `version`, `token_keys`, `ca`, `deny_list`, or the name of a setting.
    pub subject: String,
    pub value: String,
    pub expected: String,
    /// The hosts that have `expected`.
    pub expected_count: usize,
    /// Which hosts were compared.
    pub scope: String,
}

/// Hosts that run on older content than they are configured to have.
#[derive(Clone, Debug, Serialize)]
pub struct StaleHosts {
    pub hosts: Vec<String>,
    pub error: String,
}

/// One of the lists that are in force.
#[derive(Clone, Debug, Serialize)]
pub struct DenyListUsage {
    pub url: Option<String>,
    pub version: Option<u64>,
    pub digest: String,
    pub entry_count: usize,
    pub host_count: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct DriftReport {
    pub drift: Vec<Drift>,
    pub stale: Vec<StaleHosts>,
    /// The lists that come from a URL or have an entry.
    pub deny_lists: Vec<DenyListUsage>,
}

impl DriftReport {
    pub(crate) fn compare_hosts(hosts: &[Host]) -> Self {
        let configurations = hosts.iter().filter_map(|host| Some((&*host.name, host.configuration?)));
        let mut values = Values::default();
        let mut setting_names = BTreeMap::<_, BTreeSet<_>>::new();
        for host in hosts {
            let suffix = if host.configuration.is_some() { "" } else { " without digests" };
            values.insert("the mesh", "version", format!("{}{suffix}", host.version), &host.name);
        }
        for (_, configuration) in configurations.clone() {
            setting_names.entry(configuration.get_group()).or_default().extend(configuration.settings.keys());
        }
        let (mut errors, mut list_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
        for (host, configuration) in configurations {
            let ConfigurationStatus { settings, token_key_digest, ca_digest, deny_list, .. } = configuration;
            let group = format!("group {}", configuration.get_group());
            for name in &setting_names[configuration.get_group()] {
                values.insert(&group, name, settings.get(*name).map_or("the default", |value| value), host);
            }
            for (subject, digest) in [("token_keys", token_key_digest), ("ca", ca_digest)] {
                digest.iter().for_each(|digest| values.insert("the mesh", subject, digest, host));
            }
            // Files differ on purpose in a regional blackout, which a group expresses.
            let file_scope = if configuration.group.is_some() { &group } else { "the mesh" };
            let version =
                deny_list.version.map(|version| format!(" (version {version})")).unwrap_or_default();
            let scope = deny_list.url.as_deref().unwrap_or(file_scope);
            values.insert(scope, "deny_list", format!("{}{version}", deny_list.digest), host);
            if deny_list.url.is_some() || deny_list.entry_count > 0 {
                let key = (&deny_list.url, deny_list.version, &deny_list.digest, deny_list.entry_count);
                *list_counts.entry(key).or_default() += 1;
            }
            let list_error = deny_list.error.as_ref().map(|error| format!("deny list: {error}"));
            let reload_error = configuration.has_reload_failed.then(|| "the last reload failed".into());
            for error in list_error.into_iter().chain(reload_error) {
                errors.entry(error).or_default().push(host.into());
            }
        }
        let deny_lists = list_counts.into_iter().map(|((url, version, digest, entry_count), host_count)| {
            DenyListUsage { url: url.clone(), version, digest: digest.clone(), entry_count, host_count }
        });
        Self {
            drift: values.list_minorities(),
            stale: errors.into_iter().map(|(error, hosts)| StaleHosts { hosts, error }).collect(),
            deny_lists: deny_lists.collect(),
        }
    }

    /// Returns whether anything but the versions differs, as those do during each upgrade.
    pub fn has_failure(&self) -> bool {
        !self.stale.is_empty() || self.drift.iter().any(|drift| drift.subject != "version")
    }
}

/// The hosts with each value, by scope and subject.
#[derive(Default)]
struct Values<'a>(BTreeMap<(String, &'a str), BTreeMap<String, Vec<&'a str>>>);

impl<'a> Values<'a> {
    fn insert(&mut self, scope: &str, subject: &'a str, value: impl Into<String>, host: &'a str) {
        self.0.entry((scope.into(), subject)).or_default().entry(value.into()).or_default().push(host);
    }

    fn list_minorities(self) -> Vec<Drift> {
        let mut drift = Vec::new();
        for ((scope, subject), values) in self.0 {
            let mut values = Vec::from_iter(values);
            values.sort_by_key(|(_, hosts)| (Reverse(hosts.len()), hosts[0]));
            let (expected, expected_hosts) = values.remove(0);
            drift.extend(values.into_iter().map(|(value, hosts)| Drift {
                hosts: hosts.into_iter().map(Into::into).collect(),
                subject: subject.into(),
                value,
                expected: expected.clone(),
                expected_count: expected_hosts.len(),
                scope: scope.clone(),
            }));
        }
        drift
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the findings among four edges after `change` is applied to the last two, and whether they fail.
    fn compare_edges(change: fn(&mut ConfigurationStatus, usize)) -> (Vec<String>, bool) {
        let template = ConfigurationStatus {
            role: "edge".into(),
            token_key_digest: Some("a".into()),
            ..Default::default()
        };
        let mut configurations = vec![template; 4];
        (2..4).for_each(|index| change(&mut configurations[index], index));
        let hosts = configurations.iter().enumerate().map(|(index, configuration)| Host {
            name: format!("e{index}"),
            version: "1",
            configuration: Some(configuration).filter(|configuration| !configuration.role.is_empty()),
        });
        let report = DriftReport::compare_hosts(&Vec::from_iter(hosts));
        let findings =
            report.drift.iter().map(|drift| format!("{} {}", drift.hosts.join("+"), drift.subject));
        (findings.collect(), report.has_failure())
    }

    #[test]
    fn compares_settings_and_files_within_a_group_and_keys_in_the_mesh() {
        let findings = compare_edges(|configuration, index| {
            configuration.settings.extend((index == 3).then(|| ("threads".into(), "2".into())));
        });
        assert_eq!(findings, (vec!["e3 threads".into()], true));
        let findings = compare_edges(|configuration, _| {
            configuration.settings.insert("threads".into(), "2".into());
            (configuration.group, configuration.deny_list.digest) = (Some("us".into()), "b".into());
            configuration.token_key_digest = Some("b".into());
        });
        assert_eq!(findings, (vec!["e2+e3 token_keys".into()], true));
    }

    #[test]
    fn compares_the_lists_of_one_url_across_groups() {
        let findings = compare_edges(|configuration, index| {
            configuration.group = Some(format!("group-{index}"));
            configuration.deny_list.url = Some("https://lists.test/deny.toml".into());
            configuration.deny_list.version = Some(index as u64);
        });
        assert_eq!(findings, (vec!["e3 deny_list".into()], true));
    }

    #[test]
    fn names_an_older_version_without_failing() {
        assert_eq!(
            compare_edges(|configuration, _| configuration.role.clear()),
            (vec!["e2+e3 version".into()], false)
        );
    }
}
