# 522: a native group of over 8,192 frames stopped with no abort (partly fixed)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A viewer had 8,188 of 9,000 frames, and no abort or end.
- **Cause:** The MoQ library aborts a group at frame 8,193 or 32 MiB, in the gateway and in each client. It reports an abort only once a later group exists.
- **Fix:** The gateway creates the next group at once, without a frame. Viewers get the abort, and the track continues with that group.
- **Not built:** Splitting the group. It would change all later group numbers, differently on each gateway, and offer viewers a start that does not decode. The rest of such a group therefore stays undeliverable to the moq crates.
- **Shown without a viewer:** A client of moq-net 0.3.18 that wrote a group itself got `GroupTooLarge` at frame 8,193. That is the constant `MAX_GROUP_FRAMES` of the type into which every client also reads a group, so no server can deliver more.
- **Also considered:** Numbering the rest of an endless group as the next groups, which all gateways could do alike. A fetch or a move would then take it for the publisher's real next group, which is a wrong answer in place of an abort.
- **Test:** `gateway::media::aborts_a_native_group_above_the_frame_limit_before_the_next_group`, which fails with the old gateway. The script requires 8,000 frames, the abort and the next group. With `whole` it requires all 9,000 for both viewers, as it first did, and is expected to fail.
