# 618: Full edge links made a publisher leave its healthy origin (partly open)

- **Found by** an independent model tester (admitted defects).
- **Symptom.** Two edges had one full link each. The publisher moved between its origins, and the hub received 66 to 181 kB twice.
- **Cause.** Every `OVERLOAD` reached the publisher, even of a link that every path to the reporter crosses.
- **Fix.** A relay drops the report of a neighbour that has no other link (`LEAF`), unless its own upstream lags. That neighbour still tells its own publishers, so one that lists it can move there.
- **Open.** An edge with several full links may have a better path to another origin, which only a move shows. The publisher still tries that, and its origins then overlap briefly.
- **Rejected, without building it.** The edge could withhold the report if each of its links has a path to the current origin, because it can try those itself. But one of them may be slow beyond the next hub, and fast from
  the other origin. The edge's probe then rejects that path, no relay reports it, and the publisher never makes the one move that helps. That would trade a few duplicates for lost frames.
- **Test.** `load_clients::publisher_stays_if_the_only_links_of_the_edges_are_full` (4 of 4 cases failed before). `publisher_stays_if_all_links_of_the_edge_are_full` is expected to fail.
