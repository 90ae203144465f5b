//! Path rules, stated independently of the protocol crate so that a checker can rely on them.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use unicode_normalization::UnicodeNormalization;

use crate::Prefixes;

/// Returns `text` in Unicode NFC, with a leading slash and no trailing slash.
///
/// The error describes a valid path.
pub(crate) fn normalize_path(text: &str) -> Result<Cow<'_, str>, &'static str> {
    if text == "/" {
        return Ok(text.into());
    }
    let path: Cow<str> = if text.is_ascii() && text.starts_with('/') && !text.ends_with('/') {
        text.into()
    } else {
        let root = (!text.starts_with('/')).then_some('/');
        root.into_iter().chain(text.strip_suffix('/').unwrap_or(text).nfc()).collect()
    };
    if path[1..].split('/').any(|segment| matches!(segment, "" | "." | "..")) {
        Err("a path without empty, `.` or `..` segments")
    } else if path.contains(char::is_control) {
        Err("a path without control characters")
    } else if path.len() > 1024 || path.bytes().filter(|byte| *byte == b'/').count() > 32 {
        Err("a path of at most 1024 bytes and 32 segments")
    } else {
        Ok(path)
    }
}

/// Returns whether `path` equals `prefix` or lies below it. Both must be normalised.
pub fn covers_path(prefix: &str, path: &str) -> bool {
    prefix == "/" || path.strip_prefix(prefix).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// Orders normalised paths by segment, so that the paths that a prefix covers are consecutive.
pub fn compare_paths(left: &str, right: &str) -> Ordering {
    let get_rank = |byte| if byte == b'/' { 0 } else { byte };
    match left.bytes().zip(right.bytes()).find(|(left, right)| left != right) {
        Some((left, right)) => get_rank(left).cmp(&get_rank(right)),
        None => left.len().cmp(&right.len()),
    }
}

/// Iterates over every prefix that covers the normalised `path`, starting with `/`.
pub fn list_covering_prefixes(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|(index, _)| &path[..index.max(1)]).chain((path != "/").then_some(path))
}

/// Returns the union of the normalised `prefixes` as an interest set.
pub fn build_prefixes(mut prefixes: Vec<Arc<str>>) -> Prefixes {
    prefixes.sort_by(|left, right| compare_paths(left, right));
    prefixes.dedup_by(|prefix, previous| covers_path(previous, prefix));
    prefixes.into()
}
