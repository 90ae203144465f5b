# 323: A wider renewal that only the fallback accepted ended the client

- **Found by:** an independent model tester (fixes). The fix of [625](bug-625-refused-renewal-airs-backup.md) exposed it, and it was in no release.
- **Symptom:** The first relay had missed a key rotation. `pub` and `sub` exited with `unauthorized` at their first request within the wider token.
- **Cause:** The session kept its earlier token, and every `unauthorized` was final. Before that fix, the refusal had moved the client to its fallback.
- **Fix:** `unauthorized` on a session that may lack the newest token is final only once every relay has refused that token within 5 s.
  An older refusal is forgotten, so a relay that has since received the key gets the token again. Such a client had always ended.
- **A mistake in the fix:** `pub` redialled without end if the only accepting relay stayed down. That wait now lasts one retention (`publisher_ends_if_the_only_relay_that_accepts_its_renewal_stays_down`).
- **Cost:** That request costs a failover. A publisher whose renewal excludes a running track dials once more before it ends.
- **Test:** `token_renewals::request_within_a_refused_renewal_is_final_only_if_every_relay_has_refused_that`, and `e2e/cases/run.sh 323`.
