# 832: fetches beyond about 170 at once failed as `unavailable`

- **Found by:** an independent model tester (core).
- **Symptom:** Of 300 fetches of retained groups on an idle mesh, 128 failed after 5 s.
- **Cause:** The relay allowed 68 `SEEK`s a second, and a fetch takes two. The timeout ran while a fetch's `SEEK`s were dropped behind those of the others.
- **Fix:** Fetches get at least 584 `SEEK`s a second, and a burst of 512. The timeout of a fetch restarts while earlier fetches get answers, so it stays finite.
- **Cost:** See [244](bug-244-fetches-starve-a-switch.md). A group can expire while its fetch waits, which then says `expired`.
- **Tests:** `fetch_bursts::every_fetch_of_a_burst_gets_its_group` (172 fetches succeeded before), and `e2e/cases/run.sh 832`.
