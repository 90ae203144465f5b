//! The parameters of a client's URL.

use std::time::Duration;

use strsim::osa_distance;

use crate::refusal::{Refusal, truncate_text};

const TOKEN: &str = "jwt";
const SOURCE_PRIORITY: &str = "source_priority";
const REWIND: &str = "rewind";
/// It exceeds any cache.
const MAX_REWIND: Duration = Duration::from_secs(24 * 3600);
/// A longer name is compared with none of ours.
const MAX_NAME_BYTES: usize = 64;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct UrlQuery {
    pub token: Option<String>,
    pub source_priority: Option<u8>,
    pub rewind: Option<Duration>,
}

impl UrlQuery {
    /// Ignores the parameters of other software. One of ours that is misspelled or has two values is
    /// refused, because a backup encoder with the default priority could go on air.
    pub(crate) fn parse(query: &str) -> Result<Self, Refusal> {
        let mut parsed = Self::default();
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            let has_other_value = match &*name {
                TOKEN => parsed.token.replace(value.to_string()).is_some_and(|other| other != value),
                SOURCE_PRIORITY => {
                    let priority =
                        value.parse().map_err(|_| Refusal::InvalidSourcePriority(truncate_text(&value)))?;
                    parsed.source_priority.replace(priority).is_some_and(|other| other != priority)
                }
                REWIND => {
                    let rewind = parse_rewind(&value)?;
                    parsed.rewind.replace(rewind).is_some_and(|other| other != rewind)
                }
                _ => match find_similar_name(&name) {
                    Some(expected) => {
                        return Err(Refusal::InvalidParameter(format!(
                            "{name:?} is unknown, expected `{expected}`"
                        )));
                    }
                    None => false,
                },
            };
            if has_other_value {
                return Err(Refusal::InvalidParameter(format!("`{name}` has two values")));
            }
        }
        Ok(parsed)
    }
}

fn parse_rewind(text: &str) -> Result<Duration, Refusal> {
    humantime::parse_duration(text).ok().filter(|rewind| *rewind <= MAX_REWIND).ok_or_else(|| {
        let value = truncate_text(text);
        Refusal::InvalidParameter(format!(
            "`{REWIND}` is {value:?}, expected a duration such as 60s, up to 24h"
        ))
    })
}

/// Ignores case and punctuation, and allows typing errors, abbreviations and a prefix such as the `amp;` of HTML.
fn find_similar_name(name: &str) -> Option<&'static str> {
    if name.len() > MAX_NAME_BYTES {
        return None;
    }
    let letters = name.to_lowercase().replace(|character: char| !character.is_alphabetic(), "");
    let is_priority = letters.contains("sourceprio")
        || ["prio", "srcprio", "prioritysource"].contains(&&*letters)
        || osa_distance(&letters, "sourcepriority") <= 3
        || osa_distance(&letters, "priority") <= 1;
    is_priority
        .then_some(SOURCE_PRIORITY)
        .or(["jwt", "jtw", "ampjwt", "jwttoken"].contains(&&*letters).then_some(TOKEN))
        .or(["rewind", "amprewind"].contains(&&*letters).then_some(REWIND))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_names_that_resemble_ours() {
        let priority_names = "source-priority sourcePriority SOURCE_PRIORITY source.priority source+priority source_priorty \
            soruce_priority src_priority source_prio priority Prioirty prio amp;source_priority ?source_priority source_priority:50";
        for (names, expected_name) in [(priority_names, SOURCE_PRIORITY), ("JWT amp;jwt jwt_token", TOKEN)] {
            for name in names.split(' ') {
                let error = UrlQuery::parse(&format!("{name}=secret")).unwrap_err().to_string();
                assert!(
                    error.ends_with(&format!("expected `{expected_name}`")) && !error.contains("secret"),
                    "{error}"
                );
            }
        }
    }

    #[test]
    fn parses_a_rewind_with_a_unit() {
        assert_eq!(UrlQuery::parse("rewind=1500ms").unwrap().rewind, Some(Duration::from_millis(1500)));
        for query in ["rewind=60", "rewind=-5s", "rewind=", "rewind=25h", "Rewind=5s", "rewind=1s&rewind=2s"]
        {
            assert!(UrlQuery::parse(query).unwrap_err().to_string().contains("`rewind`"), "{query}");
        }
    }

    #[test]
    fn refuses_two_values() {
        for query in ["source_priority=1&source_priority=2", "jwt=a&jwt=b"] {
            assert!(UrlQuery::parse(query).unwrap_err().to_string().contains("two values"));
        }
    }

    #[test]
    fn ignores_unrelated_names() {
        let query = "utm_source=mail&source=web&jwt=a&v=2&_=1&token=b&jwks=c&cdn_priority=4&source_priority=50&&jwt=a";
        assert_eq!(
            UrlQuery::parse(query).unwrap(),
            UrlQuery { token: Some("a".into()), source_priority: Some(50), rewind: None }
        );
    }
}
