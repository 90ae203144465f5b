//! Settings that keep glibc's allocator from pausing the protocol thread (`journal/sliced-scans.md`).

/// A table above this size grows by remapping its pages. The default threshold rises to 32 MiB.
const MMAP_THRESHOLD_BYTES: i32 = 256 << 10;
/// The value that the default reaches. A fixed mmap threshold would otherwise leave it at 128 KiB.
const TRIM_THRESHOLD_BYTES: i32 = 64 << 20;

pub(crate) fn configure_allocator() {
    let settings = [
        // Fast bins defer the merging of small freed blocks, and then merge millions in one call.
        (libc::M_MXFAST, 0),
        (libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES),
        (libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES),
    ];
    for (parameter, value) in settings {
        // SAFETY: `mallopt` takes no pointer, and accepts these parameters at any time.
        #[allow(unsafe_code, reason = "no safe wrapper of `mallopt` is maintained")]
        let status = unsafe { libc::mallopt(parameter, value) };
        debug_assert_eq!(status, 1, "`mallopt` rejects the value {value} of parameter {parameter}");
    }
}
