//! Finds a broadcast's track names. MoQ has no track listing, so they come from its catalogs.

use std::collections::{BTreeMap, HashMap};

use serde_json::Value;

use crate::limits::MAX_CATALOG_BYTES;
use crate::names::is_catalog_name;
use crate::refusal::Refusal;

/// A track that a catalog names.
pub(super) struct CatalogTrack {
    name: String,
    /// Whether it is video or audio.
    is_continuous: bool,
}

/// The tracks that the current catalogs of one broadcast name.
#[derive(Default)]
pub(super) struct NamedTracks {
    by_catalog: HashMap<String, Vec<CatalogTrack>>,
    /// Whether each is continuous.
    tracks: BTreeMap<String, bool>,
}

impl NamedTracks {
    /// The last continuous tracks stay until others replace them, so that an encoder with no media left counts as stopped.
    pub(super) fn replace_catalog(&mut self, catalog_name: &str, tracks: Vec<CatalogTrack>) {
        self.by_catalog.insert(catalog_name.into(), tracks);
        let tracks = self.by_catalog.values().flatten();
        let has_media = tracks.clone().any(|track| track.is_continuous);
        self.tracks.retain(|_, is_continuous| *is_continuous && !has_media);
        for track in tracks.filter(|track| !is_catalog_name(&track.name)) {
            *self.tracks.entry(track.name.clone()).or_default() |= track.is_continuous;
        }
    }

    pub(super) fn has_catalog(&self) -> bool {
        !self.by_catalog.is_empty()
    }

    pub(super) fn iter_names(&self) -> impl Iterator<Item = &String> {
        self.tracks.keys()
    }

    pub(super) fn contains_track(&self, name: &str) -> bool {
        self.tracks.contains_key(name)
    }

    pub(super) fn is_continuous(&self, name: &str) -> bool {
        self.tracks.get(name) == Some(&true)
    }
}

/// The content of the current group of one JSON catalog.
#[derive(Default)]
pub(super) struct Catalog {
    root: Value,
    /// At least the size of `root`.
    byte_count: usize,
}

impl Catalog {
    /// Returns every track after `payload`, extension sections included. Frame 0 is a whole catalog, and later frames
    /// are patches.
    pub(super) fn apply_frame(
        &mut self,
        frame_index: u64,
        payload: &[u8],
    ) -> Result<Vec<CatalogTrack>, Refusal> {
        check_size(payload.len())?;
        let patch = serde_json::from_slice(payload).map_err(Refusal::MalformedCatalog)?;
        if frame_index == 0 {
            *self = Self::default();
        }
        merge_patch(&mut self.root, Value::Object(patch));
        self.byte_count += payload.len();
        if self.byte_count > MAX_CATALOG_BYTES {
            self.byte_count = self.root.to_string().len();
            check_size(self.byte_count)?;
        }
        let mut tracks = Vec::new();
        collect_tracks("", &self.root, &mut tracks);
        Ok(tracks)
    }
}

fn check_size(byte_count: usize) -> Result<(), Refusal> {
    if byte_count > MAX_CATALOG_BYTES { Err(Refusal::CatalogTooLarge { byte_count }) } else { Ok(()) }
}

/// Applies a JSON merge patch (RFC 7396).
fn merge_patch(target: &mut Value, patch: Value) {
    let Value::Object(patch) = patch else { return *target = patch };
    let mut members = target.as_object_mut().map(std::mem::take).unwrap_or_default();
    for (key, member) in patch {
        match member {
            Value::Null => drop(members.remove(&key)),
            member => merge_patch(members.entry(key).or_insert(Value::Null), member),
        }
    }
    *target = members.into();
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
                // The media of a rendition that refers to another broadcast does not come from this one.
                tracks.extend(entries.iter().map(|(name, entry)| {
                    to_track(
                        name,
                        is_media_kind(section) && entry["broadcast"].as_str().is_none_or(str::is_empty),
                    )
                }));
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

    fn list_tracks(catalog: &[u8]) -> Result<Vec<CatalogTrack>, Refusal> {
        Catalog::default().apply_frame(0, catalog)
    }

    #[test]
    fn follows_patches_and_keeps_the_last_media_track() {
        let (mut catalog, mut tracks) = (Catalog::default(), NamedTracks::default());
        for (frame_index, payload, expected) in [
            (0, r#"{"audio":{"renditions":{"en":{},"fr":{}}}}"#, &["en", "fr"][..]),
            (1, r#"{"audio":{"renditions":{"fr":null}},"track":"score"}"#, &["en", "score"]),
            (0, "{}", &["en"]),
            (1, r#"{"video":{"renditions":{"hd":{}}}}"#, &["hd"]),
        ] {
            tracks.replace_catalog("catalog", catalog.apply_frame(frame_index, payload.as_bytes()).unwrap());
            assert_eq!(Vec::from_iter(tracks.iter_names()), expected);
        }
    }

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
