//! A naive model of interest sets, on plain text.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_proto::Timestamp;

/// Returns whether `path` equals `prefix` or lies below it.
pub fn is_within(path: &str, prefix: &str) -> bool {
    prefix == "/" || path.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

pub(super) fn are_overlapping(first: &str, second: &str) -> bool {
    is_within(first, second) || is_within(second, first)
}

/// Returns `prefixes` without those that lie below another.
pub fn remove_nested(prefixes: &[impl AsRef<str>]) -> BTreeSet<String> {
    let prefixes = prefixes.iter().map(AsRef::as_ref);
    let is_nested = |prefix| prefixes.clone().any(|other| other != prefix && is_within(prefix, other));
    prefixes.clone().filter(|prefix| !is_nested(prefix)).map(String::from).collect()
}

/// For every path, the time since which an interest set has covered it without a break.
#[derive(Default)]
pub(super) struct Coverage(BTreeMap<String, Timestamp>);

impl Coverage {
    pub fn get_start(&self, path: &str) -> Option<Timestamp> {
        self.0.iter().filter(|(prefix, _)| is_within(path, prefix)).map(|(_, start)| *start).min()
    }

    /// Returns since when some path within `prefix` has been covered.
    pub fn get_earliest_start(&self, prefix: &str) -> Timestamp {
        let entries = self.0.iter().filter(|(entry, _)| are_overlapping(entry, prefix));
        entries.map(|(_, start)| *start).min().unwrap_or(Timestamp::MAX)
    }

    pub fn replace_prefixes(&mut self, now: Timestamp, prefixes: &BTreeSet<String>) {
        for prefix in prefixes {
            self.0.insert(prefix.clone(), self.get_start(prefix).unwrap_or(now));
        }
        self.0.retain(|entry, _| prefixes.iter().any(|prefix| is_within(entry, prefix)));
    }
}
