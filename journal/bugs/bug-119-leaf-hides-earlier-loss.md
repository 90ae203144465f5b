# 119: The stop of a leaf hid an earlier loss of a link

- **Found by** an independent model tester (core fixes). It came with the fix of [819](bug-819-status-1-without-loss.md), and was in no release.
- **Symptom.** An origin's hub became silent, and its leaf then crashed. A clip lost 61 of 61 frames with status 0. A hub that lost its edge just before its own crash did the same.
- **Cause.** Only the last lost link counted, and any relay with one link was a leaf.
- **Fix.** A relay keeps the latest loss of each neighbour. It confirms alone only if each was a leaf that stopped, and is itself a leaf only if its other neighbours have drained.
- **Cost.** The last of three or more meshed relays confirms nothing.
- **Test.** `flush_results::stop_of_a_leaf_hides_no_earlier_loss_of_a_link`.
