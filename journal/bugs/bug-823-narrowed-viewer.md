# 823: Status 1 if a viewer narrowed its interest as it moved

- **Found by** an independent model tester (core fixes), and by `sigterm_moves_traffic_before_links_close_although_a_client_does_not_read`. It came with the fix of [117](bug-117-hub-outage.md), and was in no release.
- **Symptom.** An edge crashed, and its viewer moved and narrowed to the only track. Nothing was lost, and `pub` exited with 1.
- **Cause.** Only a request that covered the whole lost prefix replaced it.
- **Fix.** A track that any session still requests does not count. A leaf's drain leaves no lost interest.
- **Test.** `flush_results::viewer_that_narrows_as_it_moves_fails_no_flush`.
