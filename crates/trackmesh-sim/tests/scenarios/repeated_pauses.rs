//! The duplicates of one batch do not each cause a `PAUSE` (D15).

use std::process::Command;

use crate::grid::*;

#[test]
fn skip_of_cached_records_is_requested_once() -> Result<()> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/stale-pause-31370.ron");
    let output =
        Command::new(env!("CARGO_BIN_EXE_trackmesh-sim")).args(["--verbose", "--load", path]).output()?;
    let log = String::from_utf8(output.stdout)?;
    let repeat_counts = log.lines().filter(|line| line.contains(" Pause(Pause ")).counts();
    let max_count = repeat_counts.into_values().max().context("the scenario has no PAUSE")?;
    // The end of a pause is the same message.
    check_at_most("the count of equal PAUSE messages in one instant", max_count, 2).map(drop)
}
