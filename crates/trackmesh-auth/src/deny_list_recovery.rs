//! Locates the entries of a deny list that is not valid TOML.
//!
//! A TOML parser's error recovery does not suit this: it drops a repeated key, and returns fragments of damaged strings.

/// TOML's marker, and those that an operator may take for one.
const COMMENT_MARKERS: [&str; 5] = ["#", "//", ";", "--", "/*"];

/// Decodes UTF-16 with a byte order mark, or UTF-8. Invalid sequences become U+FFFD.
pub(crate) fn decode_lossily(bytes: &[u8]) -> String {
    let decode_unit = match bytes {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return String::from_utf8_lossy(bytes).into(),
    };
    String::from_utf16_lossy(&Vec::from_iter(bytes.as_chunks().0.iter().copied().map(decode_unit)))
}

/// Returns the source text of the key and the value of each entry that has a delimiter on both sides.
pub(crate) fn split_entries(mut text: &str) -> Vec<(&str, &str)> {
    let (mut key, mut entries) = (None, Vec::new());
    loop {
        text = text.trim_start_matches([' ', '\t', '\r', '\n', '\u{feff}', '[', ',']);
        if text.is_empty() {
            return entries;
        }
        if starts_with_comment(text) {
            let terminator = if text.starts_with("/*") { "*/" } else { "\n" };
            text = text.split_once(terminator).map_or("", |(_, rest)| rest);
            continue;
        }
        let (token, rest) = text.split_at(measure_token(text));
        let next = rest.trim_start_matches([' ', '\t']);
        let is_delimited = next.is_empty()
            || next.starts_with([',', ']', '\r', '\n'])
            || (next.len() < rest.len() && next.starts_with(['"', '\'', '{']))
            || starts_with_comment(next);
        if let Some(value) = next.strip_prefix('=') {
            (key, text) = (Some(token), value);
        } else if let Some(rest) = text.strip_prefix(']') {
            (key, text) = (None, rest);
        } else if is_delimited {
            entries.extend(key.filter(|_| !token.contains('\u{fffd}')).map(|key| (key, token)));
            text = rest;
        } else {
            // The quotes of a damaged entry are unreliable, so it ends at the first delimiter after `token`.
            let (skipped, rest) = rest.split_at(rest.find([',', ']', '\n']).unwrap_or(rest.len()));
            (key, text) = (key.filter(|_| !skipped.contains(['=', '['])), rest);
        }
    }
}

fn starts_with_comment(text: &str) -> bool {
    COMMENT_MARKERS.iter().any(|marker| text.starts_with(marker))
}

/// Returns the byte length of the string, inline table or bare word that begins `text`. No token spans lines.
fn measure_token(text: &str) -> usize {
    if !text.starts_with(['"', '\'', '{']) {
        return text.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(byte)).count();
    }
    let (is_table, mut quote, mut is_escaped) = (text.starts_with('{'), None, false);
    for (index, byte) in text.bytes().enumerate() {
        match (quote, byte) {
            (_, b'\n') => return index,
            _ if is_escaped => is_escaped = false,
            (Some(b'"'), b'\\') => is_escaped = true,
            (None, b'"' | b'\'') => quote = Some(byte),
            (None, b'}') => return index + 1,
            _ if quote != Some(byte) => {}
            // An adjacent quote continues a triple-quoted string.
            _ if is_table || text.as_bytes().get(index + 1) == Some(&byte) => quote = None,
            _ => return index + 1,
        }
    }
    text.len()
}
