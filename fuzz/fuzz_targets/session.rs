//! Coverage-guided search over the scripts of the simulator's `scripted_peers` test.

#![no_main]

#[path = "../../crates/trackmesh-sim/tests/scripted_peers/script/mod.rs"]
mod script;

libfuzzer_sys::fuzz_target!(|script: script::Script<'_>| {
    script.check_properties();
});
