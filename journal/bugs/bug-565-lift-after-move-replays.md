# 565: after a lift, an encoder that had moved published the end of the denied period

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** An encoder's gateway denied its match 8 s after its move. After the lift, viewers got or could fetch 139 denied frames. After a denial of 1 s, 134 frames came twice.
- **Cause:** A session counted as a move for its whole life, so each new copy of a track repeated 3 s.
- **Fix:** A track that the gateway has denied, or whose catalog it has denied, starts without earlier groups for the rest of that broadcast's session.
- **Cost:** Such a track also lacks the longer backlog of one that is created again (bug 555).
- **Test:** `e2e/cases/run.sh 565`, whose first case runs in CI.
