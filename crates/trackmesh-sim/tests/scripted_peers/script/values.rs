//! Field values from small domains, so that they often refer to existing state or reach a limit.

use std::ops::Range;
use std::time::Duration;

use arbitrary::Arbitrary;
use trackmesh_proto::limits::{MAX_PARAMETER_BYTES, MAX_PATH_BYTES, MAX_SEQ};
use trackmesh_proto::wire::{JoinPoint, Parameters};
use trackmesh_proto::{Epoch, Path, Scope, Seq};
use trackmesh_sim::{parse_path, seconds};

pub fn choose_item<T: Copy>(items: &[T], selector: u8) -> T {
    items[usize::from(selector) % items.len()]
}

/// The fields that most messages have.
pub struct Subject {
    pub scope: Scope,
    pub path: Path,
    pub epoch: Epoch,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct ScriptedPath(pub u8);

impl ScriptedPath {
    pub fn to_path(self) -> Path {
        match self.0 {
            240.. => build_longest_path(self.0 % 2),
            selector => parse_path(choose_item(&["/", "/a", "/a/a", "/a/b", "/a/a/a", "/b"], selector)),
        }
    }
}

fn build_longest_path(index: u8) -> Path {
    parse_path(&format!("/a/{index:0>width$}", width = MAX_PATH_BYTES - 3))
}

/// Usually yields `path` alone, and otherwise up to a whole message of the longest paths.
pub fn expand_path(path: Path, selector: u8) -> Vec<Path> {
    if selector <= 224 { vec![path] } else { (0..selector - 224).map(build_longest_path).collect() }
}

pub fn build_parameters(selector: u8) -> Parameters {
    choose_item(&[None, Some(0), Some(MAX_PARAMETER_BYTES - 3)], selector)
        .map_or_else(Parameters::default, |byte_count| Parameters::new(200, &vec![0; byte_count]))
}

/// A number near zero, or at or just below a large power of two or the limit of a `seq`.
#[derive(Arbitrary, Clone, Copy, Debug, Default)]
pub struct Number(pub u8);

impl Number {
    pub fn to_u64(self) -> u64 {
        let offset = u64::from(self.0 % 8);
        match self.0 {
            ..64 => offset,
            64..128 => 0,
            128..176 => 1,
            176..192 => (1 << 32) - offset,
            192..224 => (1 << 40) - offset,
            224.. => MAX_SEQ - offset,
        }
    }

    pub fn to_duration(self) -> Duration {
        seconds(self.to_u64().saturating_pow(3))
    }
}

pub fn build_range([start, length]: [Number; 2]) -> Range<Seq> {
    Seq(start.to_u64())..Seq(MAX_SEQ.min(start.to_u64() + 1 + length.to_u64()))
}

pub fn build_join_point([seq, group]: [Number; 2]) -> JoinPoint {
    JoinPoint { seq: Seq(seq.to_u64()), group: group.to_u64() }
}
