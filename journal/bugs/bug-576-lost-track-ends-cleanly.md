# 576: moq-transport viewers got a clean end of a lost track

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** After the encoder's relay or gateway had died, `moq export ts` on moq-transport exited with 0, after 72 of 1,500 frames. Denials and switches looked the same. 0.4.0 did so too.
- **Cause:** The gateway aborted the track with `Cancel`, which the MoQ library's moq-transport publisher takes for the viewer's own cancellation, and reports as `TRACK_ENDED`.
- **Fix:** It aborts with `Dropped`.
- **Cost:** A moq-lite viewer gets another error code. `moq import` on moq-transport sometimes resets its streams at the end of its input, with groups still open. A moq-transport exporter now exits with 1 then, as one on moq-lite does.
- **Test:** `gateway::breaks::moq_transport_viewer_gets_no_clean_end_of_a_lost_track`, which fails with the old gateway, and `e2e/cases/run.sh 576`.
