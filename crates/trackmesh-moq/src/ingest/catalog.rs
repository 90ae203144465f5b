//! Finds a broadcast's track names. MoQ has no track listing, so they come from its catalogs.

use std::collections::HashSet;

use serde_json::Value;

use crate::refusal::Refusal;

/// The catalogs of hang, of the MoQ Streaming Format (MSF) and of Cloudflare's `moq-pub`.
pub(super) const CATALOG_NAMES: [&str; 4] = ["catalog.json", COMPRESSED_CATALOG_NAME, "catalog", ".catalog"];
/// A compressed copy of `catalog.json`, which is forwarded without being parsed. The others are JSON.
pub(super) const COMPRESSED_CATALOG_NAME: &str = "catalog.json.z";
/// Bounds parsing time and memory. A catalog of 64 renditions takes about 100 KiB.
pub(crate) const MAX_CATALOG_BYTES: usize = 1 << 20;

pub(crate) fn is_catalog_name(name: &str) -> bool {
    CATALOG_NAMES.contains(&name)
}

/// A track that a catalog names.
pub(super) struct CatalogTrack {
    pub name: String,
    /// Whether it is video or audio.
    pub is_continuous: bool,
}

/// The track names in the current group of one JSON catalog.
#[derive(Default)]
pub(super) struct Catalog(HashSet<String>);

impl Catalog {
    /// Returns the tracks that `payload` adds. Frame 0 is a whole catalog, and later frames are patches.
    pub(super) fn list_new_tracks(
        &mut self,
        frame_index: u64,
        payload: &[u8],
    ) -> Result<Vec<CatalogTrack>, Refusal> {
        let mut tracks = list_tracks(payload)?;
        let names = Vec::from_iter(tracks.iter().map(|track| track.name.clone()));
        tracks.retain(|track| !self.0.contains(&track.name));
        if frame_index == 0 {
            self.0.clear();
        }
        self.0.extend(names);
        Ok(tracks)
    }
}

/// Returns every track in one frame of a JSON catalog, extension sections included.
fn list_tracks(catalog: &[u8]) -> Result<Vec<CatalogTrack>, Refusal> {
    if catalog.len() > MAX_CATALOG_BYTES {
        return Err(Refusal::CatalogTooLarge { byte_count: catalog.len() });
    }
    let root = serde_json::from_slice(catalog).map_err(Refusal::MalformedCatalog)?;
    let mut tracks = Vec::new();
    collect_tracks("", &Value::Object(root), &mut tracks);
    Ok(tracks)
}

fn is_media_kind(kind: &str) -> bool {
    matches!(kind, "video" | "audio")
}

/// `section` is the key of `value`. The recursion is bounded by the parser's limit of 128 levels.
fn collect_tracks(section: &str, value: &Value, tracks: &mut Vec<CatalogTrack>) {
    for item in value.as_array().into_iter().flatten() {
        collect_tracks(section, item, tracks);
    }
    let to_track = |name: &str, is_continuous| CatalogTrack { name: name.into(), is_continuous };
    for (key, member) in value.as_object().into_iter().flatten() {
        match (key.as_str(), member) {
            ("renditions" | "tracks", Value::Object(entries)) => {
                tracks.extend(entries.keys().map(|name| to_track(name, is_media_kind(section))));
            }
            ("tracks", Value::Array(entries)) => tracks.extend(entries.iter().filter_map(|entry| {
                // MSF has a role. Cloudflare's catalog has only the parameters of a picture or a sound.
                let has_media_parameters =
                    ["width", "samplerate"].iter().any(|key| entry["selectionParams"][key].is_number());
                Some(to_track(
                    entry["name"].as_str()?,
                    entry["role"].as_str().map_or(has_media_parameters, is_media_kind),
                ))
            })),
            ("track" | "initTrack", Value::String(name)) => tracks.push(to_track(name, false)),
            _ => {}
        }
        collect_tracks(key, member, tracks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_tracks(catalog: &str, expected: &[(&str, bool)]) {
        let tracks = list_tracks(catalog.as_bytes()).unwrap();
        assert_eq!(Vec::from_iter(tracks.iter().map(|track| (&*track.name, track.is_continuous))), expected);
    }

    #[test]
    fn finds_the_tracks_of_each_catalog_format_and_which_are_continuous() {
        let hang = r#"{"archive":{"track":"timeline.z"},"json":{"tracks":{"score":{}}},
            "mpegts":{"tables":[{"track":"sdt"}]},"text":{"renditions":{"en":{}}},
            "video":{"renditions":{"0.avc3":{"codec":"avc3"}}}}"#;
        assert_tracks(
            hang,
            &[("timeline.z", false), ("score", false), ("sdt", false), ("en", false), ("0.avc3", true)],
        );
        let msf = r#"{"tracks":[{"name":"aac","role":"audio"},{"name":"en","role":"caption"},3]}"#;
        assert_tracks(msf, &[("aac", true), ("en", false)]);
        let cloudflare =
            r#"{"tracks":[{"name":"1.m4s","initTrack":"0.mp4","selectionParams":{"width":640}}]}"#;
        assert_tracks(cloudflare, &[("1.m4s", true), ("0.mp4", false)]);
    }

    #[test]
    fn refuses_malformed_deep_and_oversized_catalogs() {
        let deep = format!("{{\"a\":{}{}}}", "[".repeat(10_000), "]".repeat(10_000));
        for catalog in ["", "{", "[]", &deep] {
            assert!(matches!(list_tracks(catalog.as_bytes()), Err(Refusal::MalformedCatalog(_))));
        }
        let oversized = vec![b' '; MAX_CATALOG_BYTES + 1];
        assert!(matches!(list_tracks(&oversized), Err(Refusal::CatalogTooLarge { .. })));
    }
}
