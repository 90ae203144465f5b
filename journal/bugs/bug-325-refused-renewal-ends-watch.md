# 325: a refused renewal ended `ls --watch`, or removed live tracks from it

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** With no `PREFIX`, a renewal that the relay refused ended `ls --watch` with `unauthorized` if it was wider. If it was narrower, `ls` printed the end of live tracks.
- **Cause:** `ls` requested the prefixes of the new file before any relay had accepted it.
- **Fix:** `Watcher::follow_grants` requests what each `GRANT` allows, with the gateway's logic from bug 318.
- **Cost:** A wider grant is listed one round trip later. A renewal that grants nothing empties the listing, and no longer ends `ls`.
- **Test:** `operations::grants::keeps_watching_the_current_grant_if_a_renewal_is_refused`, which fails without the fix, and `e2e/cases/run.sh 325`.
