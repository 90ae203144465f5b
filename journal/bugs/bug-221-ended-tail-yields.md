# 221: An ended tail yielded in some runs

- **Found by:** a rerun of bug 202's script.
- **Symptom:** `ended_tail_yields.py` lost 12 to 17 of 211 frames as `superseded`, with no gap and status 0, in 1 of 8 runs, and in 1 of 16 at d939784.
- **Cause:** In those runs the socket took the publisher's whole last burst, so the announcement of the end was behind it when the link was cut. The subscriber saw an ordinary stall, and dated the frames by
  their arrival, 0.9 s late. The backup started from there. When the publisher returned with the end, a superseded epoch was of no further interest.
- **Fix:** If an epoch turns out to have ended by the time from which its successor continued, its remaining frames were not replaced. The subscriber fetches them, switches to them and back in one step (`late_epochs.rs`), and ends that epoch as `finished`.
- **Rejected:** Waiting at the switch. Until the publisher returns, the subscriber cannot tell this from any other failed link, so every failover would wait.
- **Cost:** That tail follows later frames of the backup. A subscriber with `max_lag` does not get it.
- **Second fix:** The tail was inserted only within a delivered epoch, and only while it had a route. It now also starts if no epoch is being delivered.
  One that loses its route again is awaited until it expires, and its missing groups are then a gap.
- **Open:** The tail is still dropped if it returns after the start of an epoch that began after its end, as when the backup restarts in the break. Its frames, and a gap too, would need a `track_started`
  of an ended epoch after a later one, which P1 forbids. `tail_that_precedes_the_switch_arrives_after_a_restart_of_the_backup` is expected to fail.
- **Tests:** In `late_epochs::`, `tail_that_precedes_the_switch_arrives_when_its_publisher_returns` (9 of 9 cases failed before), `tail_that_precedes_the_switch_arrives_after_the_end_of_the_backup` and `tail_that_loses_its_route_again_is_reported`.
