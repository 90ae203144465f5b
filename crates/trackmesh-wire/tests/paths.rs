//! Parsing and matching of paths.

use trackmesh_wire::limits::{MAX_PATH_BYTES, MAX_PATH_DEPTH};
use trackmesh_wire::{Path, PathError, PrefixSet};

fn parse_path(text: &str) -> Path {
    text.parse().unwrap()
}

#[test]
fn matches_only_whole_segments() {
    let cases = [
        ("/league/match-1", "/league/match-1", true),
        ("/league/match-1", "/league/match-1/cam-4", true),
        ("/league/match-1", "/league/match-17", false),
        ("/league/match-1", "/league/match-1-replay/cam-4", false),
        ("/league/match-1", "/league", false),
        ("/league/match-1", "/League/match-1", false),
        ("/", "/league", true),
    ];
    for (prefix, path, is_covered) in cases {
        let (prefix, path) = (parse_path(prefix), parse_path(path));
        assert_eq!(prefix.contains(&path), is_covered, "{prefix} and {path}");
        assert_eq!(PrefixSet::from_iter([prefix]).covers(&path), is_covered, "{path}");
    }
}

/// As plain strings, `/a-b` and `/a.b` sort between `/a` and `/a/b`.
#[test]
fn finds_the_covering_prefix_among_siblings_that_share_its_text() {
    let prefixes = PrefixSet::from_iter(["/a", "/a-b", "/a.b", "/a0"].map(parse_path));
    assert_eq!(prefixes.len(), 4);
    assert_eq!(prefixes.find_covering(&parse_path("/a/b")), Some(&parse_path("/a")));
}

#[test]
fn accepts_a_missing_leading_slash_and_one_trailing_slash() {
    for text in ["/league/match-1", "league/match-1", "/league/match-1/", "league/match-1/"] {
        assert_eq!(parse_path(text).as_str(), "/league/match-1");
    }
    assert_eq!(parse_path("/").as_str(), "/");
}

#[test]
fn treats_composed_and_decomposed_accents_as_one_path() {
    assert_eq!(parse_path("/e\u{301}quipe").as_str(), "/\u{e9}quipe");
    assert_ne!(parse_path("/\u{e9}quipe"), parse_path("/equipe"));
}

#[test]
fn names_the_cause_of_each_invalid_path() {
    let cases = [
        ("", "is empty"),
        ("//", "empty segment"),
        ("//a", "empty segment"),
        ("/a//b", "empty segment"),
        ("/a//", "empty segment"),
        ("..", "`..` segment"),
        ("/a/../b", "`..` segment"),
        ("/a/./b", "`.` or"),
        ("/a\r", "control character"),
        ("/a\0b", "control character"),
        ("/a\u{9b}b", "control character"),
    ];
    for (text, expected_message) in cases {
        let message = text.parse::<Path>().unwrap_err().to_string();
        assert!(message.contains(expected_message), "{text:?}: {message}");
    }
}

#[test]
fn limits_the_length_of_the_normalised_text() {
    let padding = "a".repeat(MAX_PATH_BYTES - "/\u{e9}".len());
    assert_eq!(parse_path(&format!("/{padding}e\u{301}/")).as_str().len(), MAX_PATH_BYTES);
    // The last character begins inside the limit and ends outside it.
    let result = format!("{padding}a\u{e9}").parse::<Path>();
    assert_eq!(result, Err(PathError::TooLong { byte_count: MAX_PATH_BYTES + 1 }));
}

#[test]
fn limits_the_depth() {
    assert_eq!(parse_path(&"/a".repeat(MAX_PATH_DEPTH)).segments().count(), MAX_PATH_DEPTH);
    let depth = MAX_PATH_DEPTH + 1;
    assert_eq!("/a".repeat(depth).parse::<Path>(), Err(PathError::TooDeep { depth }));
}
