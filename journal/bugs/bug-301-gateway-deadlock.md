# 301: a retraction below an idle encoder stopped the whole gateway

- **Found by:** an independent model tester (gateway).
- **Symptom:** A broadcast ended below the name of an encoder that had no input yet, and a viewer requested it. No viewer of any broadcast got another frame, and `/readyz` stayed 200.
- **Cause:** The loop that forwards all frames awaited the close of each retracted broadcast, which it found by requesting its name. That request resolved to the ancestor's route, whose broadcast closes only when it is unused. The viewer's request kept it used, and waited for the same loop.
- **Fix:** The loop waits only in its `select!`. A task waits for the close, and delays only the next announcement of that name. It waits only if the request is answered at once, before the retraction, so the broadcast is never an ancestor's. `/readyz` fails when the loop has not run for 2 s.
- **Cost:** None known.
- **Test:** `gateway::isolation::serves_other_broadcasts_after_a_retraction_below_an_idle_encoder`, which times out with the old gateway.
