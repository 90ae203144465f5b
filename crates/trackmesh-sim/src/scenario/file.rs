//! Saved scenarios, which do not depend on the generator.

use std::path::Path;

use anyhow::Context;

use super::Scenario;

impl Scenario {
    pub fn load_file(path: &Path) -> anyhow::Result<Self> {
        let parse_file = || anyhow::Ok(ron::from_str(&std::fs::read_to_string(path)?)?);
        parse_file().with_context(|| format!("cannot load the scenario {}", path.display()))
    }

    /// Writes RON, with one line for each node, link and action.
    pub fn save_file(&self, path: &Path) -> anyhow::Result<()> {
        let format = ron::ser::PrettyConfig::new().compact_structs(true).depth_limit(1).indentor("  ");
        let text = ron::ser::to_string_pretty(self, format)? + "\n";
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
    }
}
