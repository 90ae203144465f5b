# 573: a reset of a moq-lite 04 encoder with small frames paused viewers for 4 s

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** The encoder was back after 0.5 s, but viewers paused for 3.7 to 4 s and lacked the rest of the open group.
- **Cause:** Without timestamps the overlap needs 64 KiB, which the subscription's 5 s did not hold. moq-lite 04 has no fetch, so the request for an earlier group waited for 3 s, by when the old tracks had ended.
- **Fix:** Before moq-lite 05, the overlap ends at a group that does not arrive within 300 ms.
- **Cost:** Such a track resumes 300 ms later than on other versions. A longer pause of its backlog shortens the overlap.
- **Test:** `track_start::tests::does_not_outwait_the_old_session_for_a_group_that_a_subscription_lacks`, which fails without the fix, and `e2e/cases/run.sh 573`.
