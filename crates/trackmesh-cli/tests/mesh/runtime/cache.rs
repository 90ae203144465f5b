//! The default cache size, and the report of one that is too small.

use crate::harness::{Relay, run_command, spawn_synthetic_publisher};

const WARNING: &str = "the cache holds less than one retention";

#[test]
fn warns_only_where_the_cache_holds_less_than_one_retention() {
    let config_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config_file, "limits.cache_bytes = '1 MiB'").unwrap();
    let small_relay =
        Relay::start_with_flags("small", &[], &["--config", config_file.path().to_str().unwrap()]);
    let default_relay = Relay::start("default", &[]);

    let default_publisher = spawn_synthetic_publisher(&[&small_relay], &["--frame-bytes=30000", "/cam"]);
    let small_publisher =
        spawn_synthetic_publisher(&[&default_relay], &["--frame-bytes=30000", "--cache-bytes=2MiB", "/cam"]);

    for (process, cache_bytes) in [(&small_relay.process, 1 << 20), (&small_publisher, 2 << 20)] {
        process.wait_for_stderr(WARNING);
        process.wait_for_stderr(&format!("retention_ms=10000 cache_bytes={cache_bytes}"));
    }
    let expected_bytes = trackmesh_transport::compute_default_cache_bytes();
    default_relay.process.wait_for_stderr(&format!("cache_bytes={expected_bytes}"));
    assert!(!(default_relay.process.get_stderr() + &default_publisher.get_stderr()).contains(WARNING));
}

#[test]
fn rejects_an_invalid_publisher_cache_size() {
    for size in ["0", "lots"] {
        run_command(&["pub", "--relay=127.0.0.1:0", "--cache-bytes", size, "/cam"])
            .assert_failure(2, &["--cache-bytes", "512MiB"]);
    }
}
