# 570: an encoder that moved just after a lift published the end of the denied period (partly fixed)

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** Both gateways denied a match for 5 s, and the encoder's drained 0.5 or 1 s after the lift. 58 to 88 denied frames could then be fetched. Before the fix of bug 554, which made the overlap 3 s instead of 2 s, it was 28 to 58.
- **Cause:** The new session had seen no denial, so it asked the encoder for the whole overlap, and the relay took those groups for new ones.
- **Fix:** The gateway's record of its lifts, which already bounded its fetches, now bounds the overlap and the backlog of a new track. A frame without a timestamp counts as 100 ms. The bound ends after 30 s, when the MoQ library has dropped those groups. No denied frame arrived with moves 0.5 to 2.5 s after the lift, on moq-lite 04, 05 and 06 and moq-transport 22.
- **What remains:** A gateway that never had the denial, because only the relays did or it started after the lift. 82 frames leaked in such a run. Also an idle track, whose timestamps do not show how old its newest group is. And the bound takes the newest group for no longer than the earlier ones: with one of 8 s after groups of 0.5 s, an independent model tester fetched 90 denied frames.
- **Reverted:** Giving tracks other than video and audio no earlier groups for those 30 s. An independent model tester (fixes of the gateway) showed that a busy data track then lost groups at its start and at a drain, and made a reset a switch. `gateway/data_track_after_lift.py` shows that.
- **Not built:** Bounding the overlap by the time for which the earlier session has been listed. The listing does not tell a denial from a break, so an outage of both the encoder and the gateway would lose the overlap that it needs.
- **Cost:** In the first seconds after a lift the overlap may not cover an outage, which is then a switch.
- **Test:** `gateway::lifts::encoder_that_moves_after_a_lift_publishes_no_denied_group`, which fails with the old gateway. `e2e/cases/run.sh 570` and that test's `…_of_an_idle_track` variant have the remainders, and are expected to fail.
