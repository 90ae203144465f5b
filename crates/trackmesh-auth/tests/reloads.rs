//! What an access policy applies when some of its files are invalid.

use std::fs;
use std::time::Duration;

use tempfile::TempDir;
use trackmesh_auth::{AccessPolicy, AccessSettings, Permissions, TokenSigner};
use trackmesh_engine::Authorizer;

fn write_file(directory: &TempDir, name: &str, content: &(impl AsRef<[u8]> + ?Sized)) -> std::path::PathBuf {
    let path = directory.path().join(name);
    fs::write(&path, content).unwrap();
    path
}

/// Returns the denied prefixes and the error after `content` has replaced a list that denies `/old`.
fn reload_deny_list(content: &(impl AsRef<[u8]> + ?Sized)) -> (String, Option<String>) {
    let directory = TempDir::new().unwrap();
    let deny_list = Some(write_file(&directory, "deny.toml", "prefixes = ['/old']"));
    let settings = AccessSettings { deny_list, ..AccessSettings::default() };
    let policy = AccessPolicy::load(&settings).unwrap();
    write_file(&directory, "deny.toml", content);
    let (policy, errors) = policy.reload_files(&settings);
    assert_eq!(AccessPolicy::load(&settings).is_ok(), errors.is_empty());
    let prefixes = Vec::from_iter(policy.deny_list.prefixes.iter().map(ToString::to_string));
    (prefixes.join(" "), errors.first().map(ToString::to_string))
}

#[test]
fn refuses_a_pattern_unless_it_is_marked_as_literal() {
    for pattern in
        ["/a/*", "/a/**", "*", "/a/match-?", "/a/[12]", "/a/{b,c}", "^/a", "/(a|b)", "/a/#", "/a/+/b", "/a/>"]
    {
        let error = reload_deny_list(&format!("prefixes = ['{pattern}']")).1.unwrap();
        assert!(error.contains("line 1") && error.contains("is a pattern"), "{error}");
    }
    assert!(reload_deny_list("subjects = ['fan-*']").1.unwrap().contains("is a pattern"));
    assert!(reload_deny_list("subjects = ['fan-7 ']").1.unwrap().contains("white space"));
    assert_eq!(
        reload_deny_list("subjects = ['auth0|7']\nprefixes = [{ literal = '/a/*' }, '/c++']"),
        ("/a/* /c++".into(), None)
    );
}

#[test]
fn adds_the_valid_entries_of_an_invalid_list_and_lifts_none() {
    for content in [
        "prefixes = ['/a/*', '/new', 7]",
        "subject = ['fan-7']\nprefixes = ['/new']",
        "prefixes = '/new'",
        "prefixes = []\nprefixes = ['/new']",
        "subjects = ['fan-7'\nprefixes = ['/new']",
        "\u{feff}prefixes = [\r\n'/new',\r\n'/truncated",
    ] {
        let (prefixes, error) = reload_deny_list(content);
        assert_eq!((&*prefixes, error.is_some()), ("/new /old", true), "{content}");
    }
}

#[test]
fn adds_no_fragment_of_a_damaged_entry_and_no_commented_entry() {
    for content in [
        "prefixes = ['/league'/match-17', '/new']",
        "prefixes = [/league'/match-17', '/new']",
        "prefixes = ['/league''/match-17', '/new']",
        "prefixes = [\n// '/a', '/b',\n'/new', ; '/c'\n]",
        "prefixes = [\n/*\n'/a',\n*/\n'/new']",
        "// prefixes = ['/a', '/b']\nprefixes = ['/new']",
        "prefixes = ['/new'\nsubjects: ['/a', '/b']",
    ] {
        assert_eq!(reload_deny_list(content).0, "/new /old", "{content}");
    }
}

#[test]
fn adds_valid_entries_despite_a_repeated_key_or_the_encoding_or_size() {
    let utf16 = Vec::from_iter("\u{feff}prefixes = ['/new']".encode_utf16().flat_map(u16::to_le_bytes));
    let oversized = format!("prefixes = ['/new']\n{}", "#".repeat(32 << 20));
    let contents: [&[u8]; 6] = [
        b"prefixes = []\nprefixes = [\n  { literal = '/new' },\n]",
        b"subjects = [\n'fan-7',\nprefixes = [\n'/new',\n]",
        b"subjects = []prefixes = ['/new']",
        b"# J\xfcrgen\nprefixes = ['/new', '/m\xfcnchen']",
        &utf16,
        oversized.as_bytes(),
    ];
    for (index, content) in contents.into_iter().enumerate() {
        assert_eq!(reload_deny_list(content).0, "/new /old", "content {index}");
    }
}

#[test]
fn removes_a_key_beside_an_invalid_key_or_file() {
    let (directory, signer) = (TempDir::new().unwrap(), TokenSigner::generate().unwrap());
    let jwks = include_str!("other_issuer/jwks.json");
    let token_keys = vec![
        write_file(&directory, "token.pub", signer.public_key.as_str()),
        write_file(&directory, "jwks.json", jwks),
    ];
    let mut settings = AccessSettings { token_keys, ..AccessSettings::default() };
    let policy = AccessPolicy::load(&settings).unwrap();
    let own_token = signer.issue_token(&Permissions::all_tracks(), Duration::from_secs(3600)).unwrap();
    // Returns the error count, and whether the RS256, ES256, EdDSA and own tokens are accepted.
    let reload_keys = |settings: &AccessSettings| {
        let (policy, errors) = policy.reload_files(settings);
        let tokens = include_str!("other_issuer/tokens.txt").lines().chain([&*own_token]);
        (errors.len(), Vec::from_iter(tokens.map(|token| policy.authorize(token).is_ok())))
    };

    let mut jwks: serde_json::Value = serde_json::from_str(jwks).unwrap();
    for key in jwks["keys"].as_array_mut().unwrap().iter_mut().filter(|key| key["kty"] == "RSA") {
        key["n"] = "____".repeat(43).into();
    }
    write_file(&directory, "jwks.json", &jwks.to_string());
    assert_eq!(reload_keys(&settings), (0, vec![false, true, true, true]));
    write_file(&directory, "token.pub", "");
    assert_eq!(reload_keys(&settings), (1, vec![false, true, true, true]));
    settings.token_keys[0].set_extension("misspelled");
    assert_eq!(reload_keys(&settings), (1, vec![false, true, true, true]));
    settings.token_keys.remove(0);
    assert_eq!(reload_keys(&settings), (0, vec![false, true, true, false]));
}
