//! Faults that another tool imposes on whole hosts, at times known only within bounds.

use std::ops::RangeInclusive;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use trackmesh_trace::Micros;

/// `HOSTS@FROM..UNTIL`, such as `3,10-19@20s..24s`: host indexes, and trace times that enclose the fault.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Outage {
    hosts: Vec<RangeInclusive<usize>>,
    pub(super) from: Micros,
    pub(super) until: Micros,
}

impl FromStr for Outage {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once('@').and_then(|(hosts, times)| Some((hosts, times.split_once("..")?)));
        let (hosts, (from, until)) = parts.context("expected HOSTS@FROM..UNTIL, such as 3,10-19@20s..24s")?;
        let (from, until) = (humantime::parse_duration(from)?, humantime::parse_duration(until)?);
        ensure!(from <= until, "FROM is {from:?}, which is after UNTIL ({until:?})");
        let parse_range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let indexes = first.parse()?..=last.parse()?;
            ensure!(!indexes.is_empty(), "host range {range} is empty");
            Ok(indexes)
        };
        let hosts = hosts.split(',').map(parse_range).collect::<Result<_>>()?;
        Ok(Self { hosts, from: from.as_micros().try_into()?, until: until.as_micros().try_into()? })
    }
}

impl Outage {
    pub(super) fn has_host(&self, host: usize) -> bool {
        self.hosts.iter().any(|range| range.contains(&host))
    }

    pub(super) fn get_last_host(&self) -> usize {
        self.hosts.iter().map(|range| *range.end()).max().expect("`split` yields at least one range")
    }

    pub(super) fn list_relays(&self, relay_hosts: &[usize]) -> Box<[usize]> {
        (0..relay_hosts.len()).filter(|relay| self.has_host(relay_hosts[*relay])).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_host_ranges_and_times() -> Result<()> {
        let expected = Outage { hosts: vec![3..=3, 10..=19], from: 1_500_000, until: 24_000_000 };
        assert_eq!("3,10-19@1500ms..24s".parse::<Outage>()?, expected);
        for text in ["3", "@1s..2s", "3@2s..1s", "4-3@1s..2s", "3@1..2"] {
            assert!(text.parse::<Outage>().is_err(), "{text}");
        }
        Ok(())
    }
}
