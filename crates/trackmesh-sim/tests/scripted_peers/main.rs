//! Seeded scripts in which peers send every kind of message, with extreme numbers in every field.

mod script;

use arbitrary::{Arbitrary, Unstructured};
use rayon::prelude::*;

use crate::script::{NEIGHBOUR, Script, ScriptedMessage, ScriptedSubject, Step};

/// Each step is followed by a run of the whole script.
const STEPS_PER_SEED: usize = 60;
const DEFAULT_SEED_COUNT: u64 = 80;
/// The peer of each seed, in rotation. The subscriber (0) and the publisher (1) are not trusted, so they get the most.
const PEER_INDICES: [u8; 10] = [0, 0, 0, 1, 1, 1, 2, 3, 4, 5];

/// Most steps are well-formed messages of `peer`.
fn generate_step<'a>(peer: u8, input: &mut Unstructured<'a>) -> arbitrary::Result<Step<'a>> {
    let subject = ScriptedSubject { is_initial_route: input.ratio(4, 5)?, ..input.arbitrary()? };
    let message = match input.int_in_range(0..=9)? {
        0..=4 => ScriptedMessage::Track(subject, input.arbitrary()?),
        5..=7 => ScriptedMessage::Session(subject, input.arbitrary()?),
        8 => input.arbitrary()?,
        _ => return Step::arbitrary(input),
    };
    Ok(Step::Send { peer, message })
}

/// Grows a script, and keeps each step that closes no session, so that later ones meet the state that it has left.
fn check_seed(seed: u64) {
    let mut bytes = vec![0; 256 * STEPS_PER_SEED];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    let (peer, variant) =
        (PEER_INDICES[seed as usize % PEER_INDICES.len()], seed as usize / PEER_INDICES.len());
    let mut script = Script { has_routes: true, expiry_index: u8::MAX, steps: Vec::new() };
    // The scripted neighbour announces the same track as the scripted publisher.
    if variant % 4 != 0 && usize::from(peer) != NEIGHBOUR {
        script.steps.push(Step::Reconnect { peer: NEIGHBOUR as u8, hello: Default::default() });
    }
    if variant % 4 == 1 {
        script.steps.push(Step::DetachTracks);
    }
    for input in bytes.chunks(256) {
        script.steps.push(generate_step(peer, &mut Unstructured::new(input)).unwrap());
        match std::panic::catch_unwind(|| script.check_properties()) {
            Ok(0) => {}
            Ok(_) => _ = script.steps.pop(),
            Err(_) => panic!("seed {seed} fails: {script:?}"),
        }
    }
}

#[test]
fn no_message_causes_unbounded_work_or_output() {
    let read_number = |name| {
        Some(
            std::env::var(name)
                .ok()?
                .parse::<u64>()
                .unwrap_or_else(|error| panic!("`{name}` is invalid: {error}")),
        )
    };
    let first_seed = read_number("SCRIPT_FIRST_SEED").unwrap_or(0);
    let seed_count = read_number("SCRIPT_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    (first_seed..first_seed + seed_count).into_par_iter().for_each(|seed| {
        let peak_bytes = allocation_counter::measure(|| check_seed(seed)).bytes_max;
        assert!(peak_bytes <= 32 << 20, "seed {seed} uses {peak_bytes} heap bytes, expected at most 32 MiB");
    });
}
