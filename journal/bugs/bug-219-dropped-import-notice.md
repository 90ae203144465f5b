# 219: A full outbox dropped the notice of imported tombstones

- **Found by** model reading ([promise-defects](../promise-defects.md)), and reproduced only in the simulator.
- **Symptom.** A clip expired at an isolated origin, and its publisher moved. A subscriber behind a slow link got no event for the clip.
- **Cause.** The empty `TOMBSTONES` that makes downstream relays recall was dropped if the link's outbox was full, and nothing repeated it. One burst of messages does not suffice: the outbox must be full at that moment.
- **Fix.** The relay keeps the link and the origin, and sends the message once there is capacity.
- **Test.** `missed_tracks::imported_tombstone_reaches_a_relay_behind_a_full_outbox`, whose case with a full outbox failed before.
