# 221: An ended tail yielded in some runs

- **Found by:** a rerun of bug 202's script.
- **Symptom:** `ended_tail_yields.py` lost 12 to 17 of 211 frames as `superseded`, with no gap and status 0, in 1 of 8 runs, and in 1 of 16 at d939784.
- **Cause:** In those runs the socket took the publisher's whole last burst, so the announcement of the end was behind it when the link was cut. The subscriber saw an ordinary stall, and dated the frames by
  their arrival, 0.9 s late. The backup started from there. When the publisher returned with the end, a superseded epoch was of no further interest.
- **Fix:** If an epoch turns out to have ended by the time from which its successor continued, its remaining frames were not replaced. The subscriber fetches them, switches to them and back in one step (`late_epochs.rs`), and ends that epoch as `finished`.
- **Rejected:** Waiting at the switch. Until the publisher returns, the subscriber cannot tell this from any other failed link, so every failover would wait.
- **Cost:** That tail follows later frames of the backup. A subscriber with `max_lag` does not get it.
- **Open:** The tail is still dropped if no epoch that ran beside it is being delivered at its return: `tail_that_precedes_the_switch_arrives_after_the_end_of_the_backup` is expected to fail.
  By reading, so it is if its route is lost again before it is fetched. No fix was tried.
- **Test:** `late_epochs::tail_that_precedes_the_switch_arrives_when_its_publisher_returns`: 9 of 9 cases failed before.
