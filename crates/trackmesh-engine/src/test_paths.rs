//! A fixture of the tests in this crate and in those that depend on it.

use crate::Path;

/// Lists every path of up to three segments. The segments sort on both sides of `a/`.
pub fn list_paths() -> Vec<Path> {
    let mut paths = vec![Path::root()];
    for index in 0..1 + 3 + 9 {
        let parent = paths[index].as_key().to_owned();
        paths.extend(["a", "a-", "a0"].map(|segment| format!("{parent}{segment}").parse().unwrap()));
    }
    paths
}
