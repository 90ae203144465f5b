# Sharing a mesh with release 0.1.0

Two protocol changes broke old peers, and no test noticed, because every test runs one version. Both
were reproduced with real binaries, behind a wrapper that picks a version for each process.

| Change | Effect on a mixed mesh | Fix |
|---|---|---|
| `ANNOUNCE` has the flag `abandoned` | An old peer closed the session with `malformed_message` after any publisher crash, and again at each reconnect. | `HELLO` says whether the flag is accepted. Other peers get `WITHDRAW`. |
| An owed reader fetches an oversized group | An old relay refuses that fetch. The new reader ignored the refusal and fetched again, so the track stalled with no notice. | A gap that answers a fetch is final. |

Version 2 in `HELLO` was the obvious option. An old relay refuses it, and an old client treats that
refusal as permanent, so it would need a second dial at version 1 or a stop of the whole mesh. A new
field fails too, as trailing bytes. Bit 63 of `session_number` is ignored by old peers, which only
compare the numbers of one sender.

With a random version for each process, 136 of 141 outside scenarios passed. The other five exercise
defects of 0.1.0 itself, and pass with the new version alone.

## Removed in 0.3.0

Both fixes were code for old programs alone, and no deployed version needed them. They left a flag hidden in
a counter and two meanings for one gap reason. Version 2 in `HELLO` replaces them: mixed versions refuse each
other at the handshake, and `group_too_large` in answer to a fetch closes the session. The cost is that this
upgrade stops the whole mesh. Commits 50a82a7 and 8e86382 have the compatible design.
