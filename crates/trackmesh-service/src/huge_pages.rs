//! Moves the densely used memory of a large, busy process to huge pages (`journal/cache-memory.md`).
//!
//! Most accesses to a track miss the TLB. Huge pages on every fault would multiply the memory of an idle relay, and let
//! a fault wait for compaction, so a background thread converts the ranges that are already in use.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;
use std::{fs, io};

/// Their size on systems whose base pages have 4 KiB. On others, the kernel converts only the ranges that fit.
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_PAGE_BYTES: usize = 4096;
/// The TLB covers much of a smaller process.
const MIN_RESIDENT_BYTES: usize = 64 << 20;
/// A range with fewer resident pages stays as it is, which bounds the added memory.
const MIN_RESIDENT_FRACTION: f64 = 0.875;
/// A conversion blocks the process's page faults, which can take 100 ms in a virtual machine. A process that uses fewer
/// cores has no need of the CPU time that it saves.
const MIN_BUSY_CORES: f64 = 0.75;
/// The unit of the times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Without growth by this fraction of the resident memory, only one check in [`CHECKS_PER_PASS`] converts.
const GROWTH_DIVISOR: usize = 32;
const CHECKS_PER_PASS: u32 = 15;

/// Runs for the life of the process. A small one costs a read of `/proc/self/statm` at each check.
pub async fn maintain_huge_pages() -> Infallible {
    let (mut converted_bytes, mut skipped_count, mut cpu_time) = (0, 0, Duration::ZERO);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let Some(resident_bytes) = read_resident_bytes().filter(|bytes| *bytes >= MIN_RESIDENT_BYTES) else {
            continue;
        };
        let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time().unwrap_or_default());
        if previous_cpu_time.is_zero()
            || cpu_time < previous_cpu_time + CHECK_INTERVAL.mul_f64(MIN_BUSY_CORES)
        {
            continue;
        }
        skipped_count += 1;
        if resident_bytes > converted_bytes + converted_bytes / GROWTH_DIVISOR
            || skipped_count >= CHECKS_PER_PASS
        {
            (converted_bytes, skipped_count) = (resident_bytes, 0);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(collapse_dense_ranges).await {
                tracing::debug!(%error, "huge pages are not available");
            }
        }
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    #[allow(unsafe_code, reason = "no dependency wraps it")]
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    page_bytes as usize
}

fn read_resident_bytes() -> Option<usize> {
    let page_count: usize = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * get_page_bytes())
}

/// Returns the sum of `utime` and `stime` over all threads.
fn read_cpu_time() -> Option<Duration> {
    let status = fs::read_to_string("/proc/self/stat").ok()?;
    let times = status.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    times.map(|tick_count| Some(CLOCK_TICK * tick_count.parse::<u32>().ok()?)).sum()
}

fn collapse_dense_ranges() -> io::Result<()> {
    // `MADV_COLLAPSE` itself ignores this setting.
    if fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[never]") {
        return Ok(());
    }
    for mapping in fs::read_to_string("/proc/self/maps")?.lines().filter_map(parse_heap_mapping) {
        list_dense_ranges(mapping, is_dense).into_iter().for_each(collapse_range);
    }
    Ok(())
}

/// Returns the addresses in a `line` of `/proc/self/maps`, if it has private, writable memory without a file.
fn parse_heap_mapping(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _offset, _device, "0", name @ ..] = &Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let (start, end) = addresses.split_once('-').filter(|_| matches!(name, [] | ["[heap]"]))?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

/// Lists the longest runs of whole huge pages in `mapping` for whose addresses `is_dense` holds.
fn list_dense_ranges(mapping: Range<usize>, is_dense: impl Fn(usize) -> bool) -> Vec<Range<usize>> {
    let indexes = mapping.start.div_ceil(HUGE_PAGE_BYTES)..mapping.end / HUGE_PAGE_BYTES;
    let mut ranges = Vec::<Range<usize>>::new();
    for address in indexes.map(|index| index * HUGE_PAGE_BYTES).filter(|address| is_dense(*address)) {
        match ranges.last_mut().filter(|range| range.end == address) {
            Some(range) => range.end += HUGE_PAGE_BYTES,
            None => ranges.push(address..address + HUGE_PAGE_BYTES),
        }
    }
    ranges
}

fn is_dense(address: usize) -> bool {
    let mut page_states = [0; HUGE_PAGE_BYTES / MIN_PAGE_BYTES];
    // SAFETY: `mincore` writes one byte for each page, and does not access the range, which may have been unmapped.
    #[allow(unsafe_code, reason = "no dependency wraps it")]
    let status = unsafe { libc::mincore(address as *mut _, HUGE_PAGE_BYTES, page_states.as_mut_ptr()) };
    let resident_bytes = page_states.iter().filter(|state| *state & 1 != 0).count() * get_page_bytes();
    status == 0 && resident_bytes as f64 >= HUGE_PAGE_BYTES as f64 * MIN_RESIDENT_FRACTION
}

/// It fails without effect before Linux 6.1, without a free huge page, and for a range that has been unmapped.
fn collapse_range(addresses: Range<usize>) {
    // SAFETY: this advice keeps the contents of every mapping.
    #[allow(unsafe_code, reason = "no dependency wraps it")]
    let _status = unsafe { libc::madvise(addresses.start as *mut _, addresses.len(), libc::MADV_COLLAPSE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_only_private_memory_without_a_file() {
        let lines = [
            "1000-2000 rw-p 00000000 00:00 0 ",
            "3000-4000 rw-p 00000000 00:00 0      [heap]",
            "5000-6000 rw-p 00000000 00:00 0      [stack]",
            "7000-8000 ---p 00000000 00:00 0 ",
            "9000-a000 rw-p 00001000 fe:00 42     /usr/lib/libc.so.6",
        ];
        assert!(lines.into_iter().filter_map(parse_heap_mapping).eq([0x1000..0x2000, 0x3000..0x4000]));
    }

    #[test]
    fn selects_only_whole_huge_pages_that_are_in_use() {
        // The allocator maps this many zeros without touching them.
        let mut memory = vec![0_u8; 64 * HUGE_PAGE_BYTES];
        let (start, offset) = (memory.as_ptr().addr(), memory.as_ptr().align_offset(HUGE_PAGE_BYTES));
        memory[offset + HUGE_PAGE_BYTES..][..2 * HUGE_PAGE_BYTES].fill(1);
        std::hint::black_box(&memory);
        let used_range = start + offset + HUGE_PAGE_BYTES..start + offset + 3 * HUGE_PAGE_BYTES;
        let mapping = used_range.start - 1..start + memory.len();
        assert_eq!(list_dense_ranges(mapping, is_dense), std::slice::from_ref(&used_range));
        collapse_range(used_range);
        assert_eq!(memory.iter().filter(|byte| **byte == 1).count(), 2 * HUGE_PAGE_BYTES);
    }
}
