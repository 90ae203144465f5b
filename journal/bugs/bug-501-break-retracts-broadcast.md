# 501: with a backup, a short break retracted the broadcast

- **Found by:** an independent model tester (gateway).
- **Symptom:** A break of 2.5 s on the viewer's side retracted a broadcast whose two encoders were healthy, and `moq export` exited.
- **Cause:** A break removes the sources from the listing one at a time. Between the main source's removal and the backup's, the gateway selected the idle backup. A related defect, found by reading: the listing overtakes frames, so a real switch during a break cut off the frames that the subscriber was still recovering.
- **Fix:** The listing replaces an announcement only for a live source. A replacement also waits until the subscriber has ended each viewed track that has a successor, and until late frames have stopped for 450 ms, so that sessions can send them. A track that ends without its encoder's end message is aborted only after that too.
- **Cost:** A switch within 10 s of a pause in a viewed track can take 450 ms longer, or 2 s if a session is still sending.
- **Test:** The case `gateway/backup_makes_short_break_a_switch.py`, and `gateway::breaks::delivers_the_tail_of_an_encoder_that_is_replaced_during_a_break`, which fails with the old gateway. `break_does_not_retract_a_broadcast_that_has_a_backup` passes with the old gateway too, for an unknown reason.
