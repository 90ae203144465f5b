# 534: a moq-transport encoder's track had holes

- **Found by:** an independent model tester (clients).
- **Symptom:** After a break of 5 to 7 s, about 36 audio groups never entered the mesh. With no fault and a 100 ms round trip, a track had groups 0 to 8, and then from 21.
- **Cause:** Those versions carry no max age, so the library's default of 5 s capped the recovery. The first groups were fetched oldest first, one in each round trip, for 1 s.
- **Fix:** The default is 20 s. The first groups are fetched newest first, and the track starts after the first that times out.
- **Cost:** Such a track declares a max age of 20 s to viewers. At a 100 ms round trip it began at audio group 11 to 14, so the earlier ones are not copied.
- **Test:** `gateway::ingest::accepts_groups_that_are_one_retention_late_from_a_version_without_a_max_age`, and `e2e/cases/run.sh 534`.
