//! Batched output of the commands that stream events.

use std::io::Write;

use crate::error::CliError;

/// Half the default capacity of a pipe, so that its reader works while the next batch is encoded.
const BATCH_BYTES: usize = 32 * 1024;

/// Whole lines that await one write to stdout.
#[derive(Default)]
pub struct StdoutBuffer {
    pub bytes: Vec<u8>,
}

impl StdoutBuffer {
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= BATCH_BYTES
    }

    /// Blocks the thread until stdout has accepted the lines, then lets the task's other futures run.
    pub async fn flush(&mut self) -> Result<(), CliError> {
        let mut stdout = std::io::stdout();
        stdout.write_all(&self.bytes).and_then(|()| stdout.flush()).map_err(CliError::from_stdout_error)?;
        self.bytes.clear();
        tokio::task::coop::consume_budget().await;
        Ok(())
    }
}
