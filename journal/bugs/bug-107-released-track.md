# 107: The origin confirmed a frame that its neighbour was still reading

- **Found by** independent model testing (delivery).
- **Symptom.** A frame took 15 s on a link, and `pub` exited with 0 at 10.1 s.
- **Cause.** A flush ignored the readers of a track that the publisher had released.
- **Fix.** It waits for each reader that still has the route. The flush fails at its deadline.
- **Test.** `confirmations::flush_fails_while_a_neighbour_still_reads_an_expired_frame`.
- **Seen failing.** With the readers of a released track ignored, the flush succeeds.
