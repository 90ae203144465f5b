//! The mapping between MoQ names and mesh paths: a broadcast is a prefix, and a track is one more segment.

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use trackmesh::{Path, PathError, Prefix};

/// The characters that a MoQ track name may contain and a path segment may not, and the escape character.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'/').add(b'%');

/// The prefix of a broadcast, and the MoQ name of a track in it.
pub(crate) type TrackName = (Prefix, String);

pub(crate) fn parse_broadcast_prefix(broadcast_name: &str) -> Result<Prefix, PathError> {
    format!("/{broadcast_name}").parse()
}

/// Returns the MoQ name of `prefix`, which has no leading slash.
pub(crate) fn get_broadcast_name(prefix: &Prefix) -> &str {
    &prefix.as_str()[1..]
}

pub(crate) fn get_broadcast_prefix(track: &Path) -> Prefix {
    track.truncate(track.segments().count().saturating_sub(1))
}

/// Returns the name of `track` with its percent-encoding.
pub(crate) fn get_last_segment(track: &Path) -> &str {
    track.segments().last().unwrap_or_default()
}

pub(crate) fn get_track_name(track: &Path) -> String {
    percent_decode_str(get_last_segment(track)).decode_utf8_lossy().into()
}

pub(crate) fn build_track_path(broadcast: &Prefix, track_name: &str) -> Result<Path, PathError> {
    let mut path = format!("{}/", broadcast.as_str().trim_end_matches('/'));
    for character in track_name.chars() {
        if character.is_ascii() {
            path.extend(utf8_percent_encode(character.encode_utf8(&mut [0; 1]), ESCAPED));
        } else {
            path.push(character);
        }
    }
    // The trailing slash makes an empty `track_name` an empty segment, which fails to parse.
    path.push('/');
    path.parse()
}

/// The catalogs of hang, of the MoQ Streaming Format (MSF) and of Cloudflare's `moq-pub`.
pub(crate) const CATALOG_NAMES: [&str; 4] = ["catalog.json", COMPRESSED_CATALOG_NAME, "catalog", ".catalog"];
/// A compressed copy of `catalog.json`, which is forwarded without being parsed. The others are JSON.
pub(crate) const COMPRESSED_CATALOG_NAME: &str = "catalog.json.z";

pub(crate) fn is_catalog_name(name: &str) -> bool {
    CATALOG_NAMES.contains(&name)
}

pub(crate) fn is_catalog(path: &Path) -> bool {
    path.segments().last().is_some_and(is_catalog_name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_each_track_name_to_one_segment() {
        let broadcast = parse_broadcast_prefix("league/cam-4").unwrap();
        for (name, segment) in [("0.avc3", "0.avc3"), ("video/hd", "video%2Fhd"), ("50%\né", "50%25%0Aé")] {
            let path = build_track_path(&broadcast, name).unwrap();
            assert_eq!(path.as_str(), format!("/league/cam-4/{segment}"));
            assert_eq!(
                (get_broadcast_prefix(&path), get_track_name(&path)),
                (broadcast.clone(), name.into())
            );
        }
        for name in ["", ".", ".."] {
            assert!(build_track_path(&broadcast, name).is_err(), "accepted {name:?}");
            assert!(build_track_path(&Prefix::root(), name).is_err(), "accepted {name:?}");
        }
    }
}
