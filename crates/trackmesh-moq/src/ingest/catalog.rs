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

/// The track names in the current group of one JSON catalog.
#[derive(Default)]
pub(super) struct Catalog(HashSet<String>);

impl Catalog {
    /// Returns the names that `payload` adds. Frame 0 is a whole catalog, and later frames are patches.
    pub(super) fn list_new_tracks(
        &mut self,
        frame_index: u64,
        payload: &[u8],
    ) -> Result<Vec<String>, Refusal> {
        let names = list_track_names(payload)?;
        let new_names = names.iter().filter(|name| !self.0.contains(*name)).cloned().collect();
        if frame_index == 0 {
            self.0.clear();
        }
        self.0.extend(names);
        Ok(new_names)
    }
}

/// Returns every track name in one frame of a JSON catalog, extension sections included.
fn list_track_names(catalog: &[u8]) -> Result<Vec<String>, Refusal> {
    if catalog.len() > MAX_CATALOG_BYTES {
        return Err(Refusal::CatalogTooLarge { byte_count: catalog.len() });
    }
    let root = serde_json::from_slice(catalog).map_err(Refusal::MalformedCatalog)?;
    let mut names = Vec::new();
    collect_track_names(&Value::Object(root), &mut names);
    Ok(names)
}

/// The recursion is bounded by the parser's limit of 128 levels.
fn collect_track_names(value: &Value, names: &mut Vec<String>) {
    for item in value.as_array().into_iter().flatten() {
        collect_track_names(item, names);
    }
    for (key, member) in value.as_object().into_iter().flatten() {
        match (key.as_str(), member) {
            ("renditions" | "tracks", Value::Object(tracks)) => names.extend(tracks.keys().cloned()),
            ("tracks", Value::Array(tracks)) => {
                names.extend(tracks.iter().filter_map(|track| track["name"].as_str()).map(String::from));
            }
            ("track" | "initTrack", Value::String(name)) => names.push(name.clone()),
            _ => {}
        }
        collect_track_names(member, names);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_names_in_hang_and_msf_catalogs() {
        let hang = br#"{"archive":{"track":"timeline.z"},"json":{"tracks":{"score":{}}},
            "mpegts":{"tables":[{"track":"sdt"}]},"video":{"renditions":{"0.avc3":{"codec":"avc3"}}}}"#;
        assert_eq!(list_track_names(hang).unwrap(), ["timeline.z", "score", "sdt", "0.avc3"]);
        assert_eq!(list_track_names(br#"{"tracks":[{"name":"hd"},3]}"#).unwrap(), ["hd"]);
    }

    #[test]
    fn refuses_malformed_deep_and_oversized_catalogs() {
        let deep = format!("{{\"a\":{}{}}}", "[".repeat(10_000), "]".repeat(10_000));
        for catalog in ["", "{", "[]", &deep] {
            assert!(matches!(list_track_names(catalog.as_bytes()), Err(Refusal::MalformedCatalog(_))));
        }
        let oversized = vec![b' '; MAX_CATALOG_BYTES + 1];
        assert!(matches!(list_track_names(&oversized), Err(Refusal::CatalogTooLarge { .. })));
    }
}
