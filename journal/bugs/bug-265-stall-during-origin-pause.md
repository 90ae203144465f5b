# 265: a short stall during a pause of the origin is lost silently (open)

- **Found by:** the [independent check under load](../check-under-load.md), in 2 of 8 runs that paused and killed origins beside a stalling main source.
- **Symptom:** A main source stalls, and its origin is paused 0.1 s later, for 2.5 s. The backup has written every frame, and has a live path. The subscriber gets no frame of the stall, and no gap.
  With a stall of 0.7 s, 18 frames are lost. With one of 1.2 s, 25 are: the backup starts only at its group that is open at the end. a244c1b, 7183802b and 34372a4f lose the same frames.
  It does not depend on whether the backup shares that origin. Nothing is lost with a stall of 1.6, 2.2 or 3 s, with a kill instead of the pause, or if the pause precedes a stall of 1.2 s by 0.3 s.
- **Cause:** Not traced. By reading, the paused origin never announces the stall, which has ended before the next origin can detect it. A publisher's `HISTORY` omits stalls under `MIN_PAST_STALL`, 1 s, although a stall begins at 450 ms.
  That does not explain the stall of 1.2 s. There the backup appears to start from the time of the move, and not from that of the last delivered frame.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 265`, which is expected to fail.
