# 266: a pause of the origin during the return to a main source loses frames silently (open)

- **Found by:** the [independent check under load](../check-under-load.md), with library clients and 16 continuous tracks whose groups start at different times.
- **Symptom:** A main source stalls for 1.5 s. An origin is paused 0.84 s after that, for 4 s. On up to four tracks, many subscribers get no frame from the pause until a group start, 0.7 to 1.5 s later.
  Both sources have written those frames, and no gap names them. The same origin had been paused for 1 s just before the stall.
  One schedule showed it in both runs on 34372a4f, and in one run each with relays of 7183802b and a244c1b. Four runs on 023b8dda did not; no fix is known to be between those commits.
  A loaded run on 34372a4f lost 7 frames of one track after a similar pause.
- **Cause:** Unknown. Most of those tracks' main source starts a group 0.73 to 0.85 s after the pause, which is about when the paused relay becomes unusable. The return may then omit its `SEEK`.
- **Fix:** None tried.
- **Test:** None forces it. About 90 runs with `pub` and `sub` lost nothing, with pauses from 0.1 to 1.8 s after the stall, and 12 of them with the whole schedule. They had no proxies and no TLS, and two or three subscribers instead of 24.
