//! Takes the page faults of a growing cache off the threads that serve sessions (`journal/batching.md`).
//!
//! In a virtual machine the first write to a page can take 30 µs, which was a quarter of a hub's protocol thread.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;
use trackmesh_proto::CacheBlock;

/// Half a second of a hub's input.
const MAX_BLOCK_COUNT: usize = 16;
/// The reserve is freed once the cache has not grown for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

static RESERVE: Reserve = Reserve::new();
/// It starts with the first request, which a small cache never makes. Without it, the reserve stays empty.
static THREAD: LazyLock<Option<Thread>> = LazyLock::new(|| {
    let builder = thread::Builder::new().name("trackmesh-pages".into());
    builder.spawn(|| RESERVE.run()).ok().map(|handle| handle.thread().clone())
});

/// Has the caches of this process take their blocks from the reserve.
pub(crate) fn enable_block_reserve() {
    CacheBlock::set_source(|| {
        let block = RESERVE.take_block();
        THREAD.as_ref().inspect(|thread| thread.unpark());
        block
    });
}

struct Reserve {
    blocks: SegQueue<CacheBlock>,
    /// Since the reserve was last freed.
    request_count: AtomicUsize,
}

impl Reserve {
    const fn new() -> Self {
        Self { blocks: SegQueue::new(), request_count: AtomicUsize::new(0) }
    }

    fn take_block(&self) -> Option<CacheBlock> {
        self.request_count.fetch_add(1, Relaxed);
        self.blocks.pop()
    }

    /// The reserve follows the requests, so that a single one wastes no memory.
    fn refill_blocks(&self) {
        while self.blocks.len() < MAX_BLOCK_COUNT.min(self.request_count.load(Relaxed) / 2) {
            self.blocks.push(CacheBlock::allocate_resident());
        }
    }

    fn free_blocks(&self) {
        self.request_count.store(0, Relaxed);
        while self.blocks.pop().is_some() {}
    }

    fn run(&self) -> ! {
        loop {
            self.refill_blocks();
            let start = Instant::now();
            thread::park_timeout(IDLE_TIMEOUT);
            if start.elapsed() >= IDLE_TIMEOUT {
                self.free_blocks();
                thread::park();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_grows_with_the_requests_up_to_its_limit() {
        let reserve = Reserve::new();
        let count_hits = |request_count: usize| {
            let hits = (0..request_count).filter_map(|_| {
                let block = reserve.take_block();
                reserve.refill_blocks();
                block
            });
            hits.count()
        };
        assert_eq!((count_hits(1), reserve.blocks.len()), (0, 0));
        assert_eq!((count_hits(49), reserve.blocks.len()), (48, MAX_BLOCK_COUNT));
        reserve.free_blocks();
        assert_eq!((count_hits(1), reserve.blocks.len()), (0, 0));
    }
}
