//! What a downloaded list changes. Any valid list adds entries, and only a complete and newer one removes any.

use crate::DenyList;
use crate::deny_list::MAX_FILE_BYTES;

/// Bounds a parser's message, which may quote an entry or a key.
const MAX_ERROR_CHARS: usize = 400;

/// The result of a download.
#[derive(Default)]
pub(super) struct Update {
    /// Replaces the list in force.
    pub list: Option<DenyList>,
    /// Why the list in force then differs from the server's.
    pub error: Option<String>,
}

/// `current` is `None` until a list from this URL has been applied.
pub(super) fn compute_update(current: Option<&DenyList>, body: &[u8]) -> Update {
    let refuse_list = |error| Update { list: None, error: Some(error) };
    let Ok(text) = str::from_utf8(body) else { return refuse_list("the list is not UTF-8".into()) };
    let mut list: DenyList = match toml::from_str(text) {
        Ok(list) => list,
        Err(error) => {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = body.iter().take(offset).filter(|byte| **byte == b'\n').count() + 1;
            let message = String::from_iter(error.message().chars().take(MAX_ERROR_CHARS));
            return refuse_list(format!("line {line_number}: {message}"));
        }
    };
    let Some(current) = current else { return Update { list: Some(list), error: None } };
    if let (Some(version), Some(current_version)) = (list.version, current.version)
        && version < current_version
    {
        return refuse_list(format!("`version` is {version}, and {current_version} is in force"));
    }
    if list.version > current.version && ends_with_version(text) {
        return Update { list: Some(list), error: None };
    }
    let missing_count = current.count_entries_outside(&list);
    if missing_count == 0 {
        list.version = list.version.max(current.version);
        return Update { list: Some(list), error: None };
    }
    list.add_entries([current.clone()]);
    list.version = current.version;
    if list.format_toml().len() as u64 > MAX_FILE_BYTES {
        return refuse_list(format!(
            "with the entries that it lacks, the list exceeds {MAX_FILE_BYTES} bytes"
        ));
    }
    let next_version = current.version.unwrap_or(0).saturating_add(1);
    let error = format!(
        "the list lacks {missing_count} of the entries in force, which stay; \
         to remove them, make `version = {next_version}` or higher its last line"
    );
    Update { list: Some(list), error: Some(error) }
}

/// A file that is cut off, or read while it is being written, lacks its last line.
fn ends_with_version(text: &str) -> bool {
    let mut lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let last_line = lines.rfind(|line| !line.is_empty() && !line.starts_with('#'));
    let key = last_line
        .and_then(|line| line.split_once('='))
        .map(|(key, _)| key.trim_matches([' ', '\t', '"', '\'']));
    key == Some("version")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CURRENT: &str = "subjects = ['ana']\nprefixes = ['/a/b']\nversion = 7";

    /// Returns the prefixes and the version in force after `body`, and the error.
    fn apply_body(current: &str, body: &str) -> (String, Option<u64>, Option<String>) {
        let current: DenyList = toml::from_str(current).unwrap();
        let Update { list, error } = compute_update(Some(&current), body.as_bytes());
        let list = list.unwrap_or(current);
        (Vec::from_iter(list.prefixes.iter().map(ToString::to_string)).join(" "), list.version, error)
    }

    #[test]
    fn removes_entries_only_for_a_higher_version_in_the_last_line() {
        for (body, expected_prefixes, expected_version, expected_error) in [
            ("version = 8", "", 8, ""),
            ("\u{feff}prefixes = ['/c']\r\nversion=9 # lifted\r\n\r\n# end", "/c", 9, ""),
            ("subjects = ['ana']\nprefixes = ['/a', '/c']", "/a /c", 7, ""),
            ("", "/a/b", 7, "lacks 2 of the entries"),
            ("prefixes = ['/c']\nversion = 7", "/a/b /c", 7, "`version = 8` or higher"),
            ("version = 8\nprefixes = ['/c']", "/a/b /c", 7, "its last line"),
            ("prefixes = ['/c']\nversion = 6", "/a/b", 7, "`version` is 6, and 7 is in force"),
            ("prefixes = ['/c']\n<html>", "/a/b", 7, "line 2: "),
        ] {
            let (prefixes, version, error) = apply_body(CURRENT, body);
            assert_eq!((&*prefixes, version), (expected_prefixes, Some(expected_version)), "{body}");
            assert_eq!(error.is_none(), expected_error.is_empty(), "{body}: {error:?}");
            assert!(error.unwrap_or_default().contains(expected_error), "{body}");
        }
    }

    #[test]
    fn no_truncation_of_a_list_removes_an_entry() {
        let next = "token_ids = ['t']\n# version = 99\nsubjects = ['ana']\nprefixes = [\n'/a/b',\n]\nversion = 108\n";
        for current in [CURRENT, "prefixes = ['/a/b']"] {
            for length in 0..=next.len() {
                assert_eq!(apply_body(current, &next[..length]).0, "/a/b", "{length}");
            }
        }
    }

    #[test]
    fn reads_a_saved_list_back_unchanged() {
        let text = r#"subjects = ["Zoë \"7\"\n\u007f\\x", { literal = "*" }, { literal = " a" }]
            certificate_serials = ["00", "0A:1b"]
            relay_ids = ["r-1"]
            prefixes = [{ literal = "/a/*" }, "/b"]
            version = 3"#;
        let list: DenyList = toml::from_str(text).unwrap();
        let copy: DenyList = toml::from_str(&list.format_toml()).unwrap();
        assert_eq!((copy.get_digest(), copy.count_entries(), copy.version), (list.get_digest(), 8, Some(3)));
    }
}
