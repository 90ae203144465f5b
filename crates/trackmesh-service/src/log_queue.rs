//! Writing to stderr without blocking: lines wait in a bounded queue for a dedicated thread
//! (`journal/logging.md`).

use std::collections::VecDeque;
use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::redact_tokens;

/// About 5,000 lines. Further lines are dropped until stderr accepts output again.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long an exiting process waits for stderr.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

static QUEUE: Mutex<LogQueue> =
    Mutex::new(LogQueue { lines: VecDeque::new(), unwritten_bytes: 0, dropped_count: 0, has_thread: false });
static LINE_QUEUED: Condvar = Condvar::new();
static QUEUE_EMPTIED: Condvar = Condvar::new();

struct LogQueue {
    lines: VecDeque<Box<[u8]>>,
    /// Includes the line that is being written.
    unwritten_bytes: usize,
    dropped_count: u64,
    has_thread: bool,
}

impl LogQueue {
    fn push_line(&mut self, line: &[u8]) {
        let text = String::from_utf8_lossy(line);
        let line = redact_tokens(&text);
        self.unwritten_bytes += line.len();
        self.lines.push_back(line.as_bytes().into());
        // After a failure, the next line tries again.
        self.has_thread =
            self.has_thread || thread::Builder::new().name("trackmesh-log".into()).spawn(write_lines).is_ok();
        LINE_QUEUED.notify_one();
    }
}

/// Queues each `write` as one line for stderr, without its tokens, or drops and counts it. It never blocks or fails.
#[derive(Default)]
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.unwritten_bytes < MAX_QUEUED_BYTES {
            queue.push_line(line);
        } else {
            queue.dropped_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns how many lines this process has lost because stderr was full or failed.
pub fn get_dropped_log_line_count() -> u64 {
    QUEUE.lock().dropped_count
}

/// Waits up to 500 ms for the queued lines to be written. Call it before the process exits.
pub fn flush_log() {
    QUEUE_EMPTIED.wait_while_for(&mut QUEUE.lock(), |queue| queue.unwritten_bytes > 0, FLUSH_TIMEOUT);
}

/// Queues the cause of an exit, even if the queue is full, and calls [`flush_log`].
pub fn write_final_line(line: &str) {
    QUEUE.lock().push_line(format!("{line}\n").as_bytes());
    flush_log();
}

fn write_lines() {
    let (mut queue, mut reported_count) = (QUEUE.lock(), 0);
    loop {
        let Some(line) = queue.lines.pop_front() else {
            QUEUE_EMPTIED.notify_all();
            LINE_QUEUED.wait(&mut queue);
            continue;
        };
        let result = MutexGuard::unlocked(&mut queue, || io::stderr().write_all(&line));
        queue.unwritten_bytes -= line.len();
        if result.is_err() {
            queue.dropped_count += 1;
        } else if queue.dropped_count > reported_count && queue.unwritten_bytes < MAX_QUEUED_BYTES / 2 {
            let dropped_count = queue.dropped_count - reported_count;
            reported_count = queue.dropped_count;
            MutexGuard::unlocked(&mut queue, || {
                tracing::warn!(dropped_count, "log lines were dropped because stderr did not accept them");
            });
        }
    }
}
