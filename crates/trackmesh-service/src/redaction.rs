//! Removes credentials from text. A typing error can put one into any value that a message quotes.

use std::borrow::Cow;

/// The base64url of `{"` and a letter, with which the header and the claims of a token begin.
const TOKEN_START: &str = "eyJ";
/// The length of the shortest header. Shorter text is no token, and no useful part of one.
const MIN_TOKEN_BYTES: usize = 20;

/// Replaces each token in `text`, whole or truncated, with `[token]`.
pub fn redact_tokens(text: &str) -> Cow<'_, str> {
    let is_token_character =
        |character: char| character.is_ascii_alphanumeric() || "-_.%".contains(character);
    let (mut output, mut remainder) = (String::new(), text);
    while let Some(start) = remainder.find(TOKEN_START) {
        output.push_str(&remainder[..start]);
        let suffix = remainder[start..].trim_start_matches(is_token_character);
        let word = &remainder[start..remainder.len() - suffix.len()];
        output.push_str(if word.len() > MIN_TOKEN_BYTES && word.contains(['.', '%']) {
            "[token]"
        } else {
            word
        });
        remainder = suffix;
    }
    if output.is_empty() { text.into() } else { (output + remainder).into() }
}

/// Cuts each line of `text` at the scheme of a URL that has user information or a query.
pub fn redact_urls(text: &str) -> String {
    let redact_line = |line: &str| match line.split_once(":/") {
        Some((start, remainder)) if remainder.contains(['@', '?']) => format!("{start}://[redacted]"),
        _ => line.into(),
    };
    Vec::from_iter(text.lines().map(redact_line)).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaces_tokens_and_keeps_other_text() {
        let token = "eyJhbGciOiJFZERTQSJ9.eyJleHAiOjF9.c2ln-_bmF0dXJl";
        let text = format!("é \"100?jwt={token}\" /keyJar.hang /{}/x", &token[..30]);
        assert_eq!(redact_tokens(&text), "é \"100?jwt=[token]\" /keyJar.hang /[token]/x");
    }
}
