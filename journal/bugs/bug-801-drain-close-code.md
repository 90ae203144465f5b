# 801: A real relay's drain was not recognised

- **Found by** independent model testing (routing, delivery).
- **Symptom.** A lossless drain and a restart 8 s later gave a `prefix_gap`, and an edge's drain delayed `pub`.
- **Cause.** Real relays close with `draining`. Neighbours tested for `shutdown`, which only the simulator sent.
- **Fix.** Neighbours test for `draining`, and the simulator's relays send it.
- **Test.** `prefix_gaps::drained_origin_causes_no_gap_however_late_it_restarts`.
- **Seen failing.** With `draining` not recognised, 2 of 2 cases fail.

**Script.** `drained_edge_blocks_finish.py` bounded the exit by 3 s. It now allows 2 s more than an undisturbed exit of the same build. 0.4.0 takes 9.7 s against 0.0 s.
