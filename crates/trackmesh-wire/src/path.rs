//! Track paths and prefixes.

use std::borrow::{Borrow, Cow};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use arcstr::ArcStr;
use unicode_normalization::UnicodeNormalization;

use crate::Scope;
use crate::limits::{MAX_PATH_BYTES, MAX_PATH_DEPTH};

/// Most paths are shorter.
const MAX_STACK_BYTES: usize = 96;

/// `/`, or an absolute path of non-empty segments in Unicode NFC. Only parsing constructs one.
///
/// The text is stored with a trailing slash. A byte prefix is then a whole-segment prefix, and a
/// path sorts directly before its descendants. That order differs from the order of `as_str`.
#[derive(Clone, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Path(ArcStr);

/// A path that selects itself and all its descendants.
pub type Prefix = Path;

/// A range of paths under one origin.
pub type ScopeRange = Range<(Scope, Path)>;
/// Ranges of paths, each under one origin.
pub type PathRanges = rangemap::RangeSet<(Scope, Path)>;

/// Text that is not a valid path.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PathError {
    #[error("path is empty; `/` selects every track")]
    Empty,
    #[error("path is not valid UTF-8")]
    InvalidUtf8,
    #[error("path has {byte_count} bytes, the limit is {MAX_PATH_BYTES}")]
    TooLong { byte_count: usize },
    #[error("path has {depth} segments, the limit is {MAX_PATH_DEPTH}")]
    TooDeep { depth: usize },
    #[error("path {path:?} has an empty segment")]
    EmptySegment { path: String },
    #[error("path {path:?} has a `.` or `..` segment")]
    DotSegment { path: String },
    #[error("path {path:?} has a control character")]
    ControlCharacter { path: String },
}

impl Path {
    /// Returns `/`, which contains every path.
    pub fn root() -> Self {
        Self(arcstr::literal!("/"))
    }

    /// Returns the concatenation of `parts`, with one allocation.
    #[inline]
    fn from_parts<const N: usize>(parts: [&str; N]) -> Self {
        let byte_count = parts.iter().map(|part| part.len()).sum();
        let copy_parts = |mut bytes: &mut [u8]| {
            for part in parts {
                bytes
                    .split_off_mut(..part.len())
                    .expect("the length is the sum")
                    .copy_from_slice(part.as_bytes());
            }
        };
        // `init_with` calls `calloc`, which bypasses glibc's cache for each thread.
        let key = match [0; MAX_STACK_BYTES].get_mut(..byte_count) {
            Some(bytes) => {
                copy_parts(bytes);
                str::from_utf8(bytes).map(ArcStr::from)
            }
            None => ArcStr::init_with(byte_count, copy_parts),
        };
        Self(key.expect("each part is UTF-8"))
    }

    pub fn is_root(&self) -> bool {
        self.0.len() == 1
    }

    /// Returns the canonical text: a leading slash and no trailing slash.
    pub fn as_str(&self) -> &str {
        &self.0[..(self.0.len() - 1).max(1)]
    }

    /// Returns whether `other` equals this path or is its descendant.
    #[inline]
    pub fn contains(&self, other: &Self) -> bool {
        other.0.starts_with(&*self.0)
    }

    /// Returns whether either path contains the other.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(other) || other.contains(self)
    }

    pub fn segments(&self) -> impl Iterator<Item = &str> {
        self.0[1..].split_terminator('/')
    }

    /// Returns the ancestor with `depth` segments, or this path if it has no more than `depth`.
    pub fn truncate(&self, depth: usize) -> Self {
        self.ancestor_keys().nth(depth).map_or_else(|| self.clone(), |key| Self(key.into()))
    }

    /// Returns the longest prefix that contains both paths.
    pub fn find_common_ancestor(&self, other: &Self) -> Self {
        self.truncate(self.segments().zip(other.segments()).take_while(|(left, right)| left == right).count())
    }

    /// Returns the text by which maps order and look up this path.
    pub fn as_key(&self) -> &str {
        &self.0
    }

    /// Returns the least key above this path and its descendants. It is valid only as a range bound.
    pub fn to_upper_bound(&self) -> Self {
        // `0` is the byte after `/`.
        Self::from_parts([&self.0[..self.0.len() - 1], "0"])
    }

    /// Returns the range of the paths that this prefix covers.
    pub fn to_range(&self) -> Range<Self> {
        self.clone()..self.to_upper_bound()
    }

    /// Returns the range that has only this path.
    pub fn to_exact_range(&self) -> Range<Self> {
        self.clone()..Self::from_parts([&self.0, "\0"])
    }

    /// Returns the ranges, in order, of the paths within this prefix that none of `nested` covers.
    /// Those are within it, sorted, and do not overlap.
    pub fn subtract_prefixes<'a>(&self, nested: impl Iterator<Item = &'a Self>) -> Vec<Range<Self>> {
        let mut start = self.clone();
        let mut ranges = Vec::from_iter(
            nested.map(|prefix| std::mem::replace(&mut start, prefix.to_upper_bound())..prefix.clone()),
        );
        ranges.push(start..self.to_upper_bound());
        ranges.retain(|range| !range.is_empty());
        ranges
    }

    /// Returns [`Self::to_range`] under `origin`.
    pub fn to_scope_range(&self, scope: Scope) -> ScopeRange {
        (scope, self.clone())..(scope, self.to_upper_bound())
    }

    /// Iterates over the keys of `/`, each further ancestor, and this path.
    pub fn ancestor_keys(&self) -> impl Iterator<Item = &str> {
        self.0.bytes().enumerate().filter(|(_, byte)| *byte == b'/').map(|(index, _)| &self.0[..=index])
    }
}

/// Returns true for most paths on the wire, and only for those that need no normalisation. The loop has no branch, so
/// the compiler vectorises it.
fn is_canonical_ascii(text: &[u8]) -> bool {
    let [b'/', .., b'0'..=b'~'] = text else { return false };
    let (mut is_irregular, mut depth) = (text.len() > MAX_PATH_BYTES, 0_u16);
    for (previous, byte) in text.iter().zip(&text[1..]) {
        let is_segment_start = *previous == b'/';
        is_irregular |= !matches!(byte, b' '..=b'~') | is_segment_start & matches!(byte, b'.' | b'/');
        depth = depth.wrapping_add(is_segment_start.into());
    }
    !is_irregular && usize::from(depth) <= MAX_PATH_DEPTH
}

impl FromStr for Path {
    type Err = PathError;

    /// Accepts a missing leading slash and one trailing slash, and normalises to NFC.
    fn from_str(text: &str) -> Result<Self, PathError> {
        if is_canonical_ascii(text.as_bytes()) {
            return Ok(Self::from_parts([text, "/"]));
        }
        match text {
            "" => return Err(PathError::Empty),
            "/" => return Ok(Self::root()),
            // NFC shortens text by less than a factor of four.
            _ if text.len() > 4 * MAX_PATH_BYTES => {
                return Err(PathError::TooLong { byte_count: text.len() });
            }
            _ => {}
        }
        let relative_path = text.strip_prefix('/').unwrap_or(text);
        let relative_path = relative_path.strip_suffix('/').unwrap_or(relative_path);
        let is_printable_ascii = relative_path.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        let relative_path: Cow<'_, str> =
            if is_printable_ascii { relative_path.into() } else { relative_path.nfc().collect() };
        if relative_path.len() >= MAX_PATH_BYTES {
            return Err(PathError::TooLong { byte_count: relative_path.len() + 1 });
        }
        if !is_printable_ascii && relative_path.chars().any(char::is_control) {
            return Err(PathError::ControlCharacter { path: text.into() });
        }
        let mut depth = 0;
        for segment in relative_path.as_bytes().split(|byte| *byte == b'/') {
            match segment {
                b"" => return Err(PathError::EmptySegment { path: text.into() }),
                b"." | b".." => return Err(PathError::DotSegment { path: text.into() }),
                _ => depth += 1,
            }
        }
        if depth > MAX_PATH_DEPTH {
            return Err(PathError::TooDeep { depth });
        }
        Ok(Self::from_parts(["/", &relative_path, "/"]))
    }
}

/// Borrows the map key, which has a trailing slash. Use [`Path::as_str`] for display.
impl Borrow<str> for Path {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}
