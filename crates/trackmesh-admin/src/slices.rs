//! Reading a relay's state without delaying its protocol thread or its main thread.

use std::ops::ControlFlow;
use std::time::Duration;

use trackmesh_proto::{RelayCore, Timestamp};

use crate::Relay;

/// How long the relay's lock stays free between two slices.
const SLICE_INTERVAL: Duration = Duration::from_millis(1);

impl dyn Relay {
    pub(crate) fn read_core<T>(&self, mut read: impl FnMut(&RelayCore, Timestamp) -> T) -> T {
        let mut result = None;
        self.inspect_core(&mut |core, now| result = Some(read(core, now)));
        result.expect("`inspect_core` calls its argument")
    }

    /// Calls `read_slice` until it breaks, and returns the number of calls.
    pub(crate) async fn read_in_slices(
        &self,
        mut read_slice: impl FnMut(&RelayCore, Timestamp) -> ControlFlow<()>,
    ) -> usize {
        let mut slice_count = 1;
        while self.read_core(&mut read_slice).is_continue() {
            tokio::time::sleep(SLICE_INTERVAL).await;
            slice_count += 1;
        }
        slice_count
    }
}

/// Calls `process`, on another thread if its input took several slices. This one also does the relay's handshakes.
pub(crate) async fn process_slices<T: Send + 'static>(
    slice_count: usize,
    process: impl FnOnce() -> T + Send + 'static,
) -> T {
    if slice_count == 1 {
        return process();
    }
    tokio::task::spawn_blocking(process).await.expect("`process` does not panic")
}
