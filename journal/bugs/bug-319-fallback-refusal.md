# 319: A fallback's refusal ended a client

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** `pub` and `sub` exited with 1 at a 2 s fault of their own relay, if their fallback lacked the token's key.
- **Cause:** The client activated the fallback's unestablished session, and any refusal of an active session was final.
- **Fix:** A refused handshake is not final while another relay has an established session, or had one within one retention and has not refused since. At the start, it waits for the other first attempts that are in progress; a fix tester found that part with `fallback_refusal_refuses_encoder.py`.
- **Cost:** If its own relay stays away, a refused client exits up to 10 s later. A refusal by the first relay at the start is still final, as documented.
- **Test:** `dial::tests::refusal_by_a_fallback_stops_a_client_only_if_its_own_relay_refuses_or_stays_away`, and `refusal_by_a_fallback_awaits_the_first_attempt_on_an_earlier_relay`, which failed without their fixes. `fallback_refusal_ends_client.py` passes in both modes.
