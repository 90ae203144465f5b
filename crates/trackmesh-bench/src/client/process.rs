//! A thread that stands in for a publisher's process, so that the trace can pause and kill it.

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use trackmesh_trace::PublisherFault;

/// A pause stops polling the runtime's tasks. A kill drops them, which closes their sockets without
/// another byte. Dropping the value kills it.
pub(super) struct EmulatedProcess {
    pub runtime: Handle,
    faults: UnboundedSender<PublisherFault>,
}

impl EmulatedProcess {
    pub fn start() -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build().context("cannot start a runtime")?;
        let (handle, (faults, mut receiver)) = (runtime.handle().clone(), unbounded_channel());
        std::thread::Builder::new().name("publisher".into()).spawn(move || {
            while runtime.block_on(receiver.recv()) == Some(PublisherFault::Pause)
                && receiver.blocking_recv() == Some(PublisherFault::Resume)
            {}
        })?;
        Ok(Self { runtime: handle, faults })
    }

    pub fn impose_fault(&self, fault: PublisherFault) {
        // A trace has no fault for a process after its kill.
        _ = self.faults.send(fault);
    }
}
