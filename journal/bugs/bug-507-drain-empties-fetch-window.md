# 507: earlier groups could not be fetched after a drain (partly fixed)

- **Found by:** an independent model tester (gateway).
- **Symptom:** 8 of 11 listed HLS segments returned 404.
- **Cause:** A fetch asked only the newest epoch, which repeats 2 s of the old one.
- **Fix:** A fetch of a group before that epoch's first searches the other epochs with the same source id (`list_epochs`). It uses the one that has that first group with the same first frame. That frame alone is not enough (bug 540). The drained gateway stays for one retention (bug 520). All 11 segments were served 3, 8 and 15 s after a drain.
- **What remains:** The old epoch is withdrawn one retention after the encoder's old session ends, up to 20 s before its last group is 30 s old.
- **Tried:** Copying 30 s from the encoder at each move. The case then held, as did two short drains of a small stream at a round trip of 100 ms. It was not kept: it is ten times the burst on the encoder's uplink and on every link with a wide interest. By reading, at real bitrates it takes the 3 s for which the old tracks wait, which loses the open group (bug 551), and the limit of 3 s then cuts it short.
- **Not built:** Keeping the old epoch open for 20 s more, which would keep a broadcast announced after its encoder has ended it.
- **Test:** `gateway::fetches::finds_the_groups_of_an_earlier_session_and_not_those_of_another_encoder`, which fails with the old gateway. `gateway/drain_shortens_fetch_window.py` is expected to fail. It fetches a group from 7 s before the drain. One from 4 s before is now served, probably from the longer overlap of bug 554.
