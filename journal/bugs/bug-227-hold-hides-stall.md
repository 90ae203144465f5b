# 227: a hold hid a silent publisher

- **Found by:** seed 707465.
- **Symptom:** A publisher's link was cut before its last frame. A greater source started 1.2 s later, and the track ended as `superseded`, without that frame and with no notice.
- **Cause:** The origin announced the stalled route as held once the greater source appeared. A subscriber takes a held epoch for a running one, whose extent is known.
- **Fix:** A held track is announced as stalled while its publisher's session is unusable. The subscriber then waits for the answer to a probe, or ends the epoch as `lost`.
- **Test:** The saved scenario `hold-hides-stall-707465`, which failed before.
