//! The token keys of each file, kept apart so that one invalid file does not block a change to another.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;

use super::TokenVerifier;
use super::public_key::PublicKey;
use super::verifier::check_key_count;
use crate::{AuthError, Pem, compute_digest};

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyFiles(Vec<(PathBuf, PublicKey)>);

impl KeyFiles {
    /// Reads `paths`. A file that fails keeps its keys in `self`, and adds to `errors`.
    pub fn reload_files(&self, paths: &[PathBuf], errors: &mut Vec<AuthError>) -> Self {
        let (mut keys, mut has_new_file_failed) = (Vec::new(), false);
        let known_digests = HashSet::<_>::from_iter(self.0.iter().map(|(_, key)| key.digest));
        for path in paths {
            let previous_error_count = errors.len();
            let previous_keys = Vec::from_iter(
                self.0.iter().filter(|(source, _)| source == path).map(|(_, key)| key.clone()),
            );
            let is_new = previous_keys.is_empty();
            let mut file_keys =
                Pem::read_file(path).and_then(|file| PublicKey::parse_file(&file)).unwrap_or_else(|error| {
                    errors.push(error);
                    previous_keys
                });
            if let Err(error) = check_key_count(keys.len() + file_keys.len(), &path.display().to_string()) {
                errors.push(error);
                file_keys.retain(|key| known_digests.contains(&key.digest));
            }
            has_new_file_failed |= is_new && errors.len() > previous_error_count;
            keys.extend(file_keys.into_iter().map(|key| (path.clone(), key)));
        }
        // A misspelled path must not close the sessions of the file that it was to replace.
        if has_new_file_failed {
            keys.extend(self.0.iter().filter(|(path, _)| !paths.contains(path)).cloned());
        }
        Self(keys)
    }

    pub fn compute_digest(&self) -> String {
        let digests = BTreeSet::from_iter(self.0.iter().map(|(_, key)| key.digest));
        compute_digest(Vec::from_iter(digests.into_iter().flatten()))
    }

    pub fn build_verifier(&self) -> TokenVerifier {
        TokenVerifier::from_keys(self.0.iter().map(|(_, key)| key.clone()).collect())
    }
}
