# The subscriber's policy in full

No peer depends on these timeouts, so `docs/protocol.md` states only the rules. `epoch-selection.md` and `epoch-order.md` have the reasons.
`bugs/bug-202-dropped-tails.md` and `bugs/bug-204-switch-at-the-live-edge.md` change the waits of D8 and the start of a successor.

- **D7** A subscriber keeps one cursor for each epoch while its path is covered, across sessions and events.

  | The epoch | Starts at |
  |---|---|
  | began after its path was requested | Record 0. It is *due*. |
  | is announced over 750 ms after that request, and has begun a group since; or was held while no other was delivered | The group that was open at the request (D10). It is due. |
  | is any other, or has been *passed over* | Its join point |
  | ended as `lost` | Its cursor. It is due. |
  | ended as `superseded` | Its join point, or its cursor if that is later |

  | A due epoch that | Is passed over |
  |---|---|
  | is held | Once the delivered epoch has a record from 500 ms later, or after 5 s; never while none is delivered |
  | waits behind a live one | After two such records, 500 ms apart, if the sources differ; or after 5 s |
  | has stalled or stopped, and began before one that has started, unless it was delivered after that one | At once |

  The publishers' clocks say which of two epochs began first if they agree with the ages to within `max_error_ms` (L6), and
  otherwise the ages do. Between two sources, an epoch is passed over for its order only if it is also the older one with half
  of each `max_error_ms` added to the ages. An epoch that ended before its path was covered never starts later.
  If a due or passed-over epoch has no route for one retention, or the latter ends, it is reported as
  skipped. The event is final if the epoch has ended. Otherwise it is due again if its publisher returns.

  An epoch that is selected after a later one may have stopped unnoticed. It starts once its publisher has answered a probe
  (D10), unless it has become live since its announcement and its last delivered record. `Synced`, and the end of the
  delivered epoch, wait for that.
- **D8** One epoch of a path is delivered at a time. With none, the earliest due epoch goes first, then the greatest live
  one, then the greatest stalled one.

  | The delivered epoch | Yields to | After |
  |---|---|---|
  | is live or held, and has not ended | A greater live one; any live one if it is held | 500 ms if that is due, as its own end may be in flight; otherwise at once |
  | has a route, and known records to deliver | A live one; a due one that has stopped; a greater stalled one. Once it has stopped itself, any. | Those records, or one retention |
  | is detached | The same | At once |
  | is stalled, or has no route | The same | For a live one, at once (500 ms if it has no route, and has ended or has the same source); between two stalled ones, 500 ms; one retention for a cached clip that it has outlived; otherwise 5 s |

  An epoch that has a route and has not ended never yields to an earlier one of its source.

  An epoch is *interrupted* when it has no route, is detached with nothing left, or has waited 2 s for a route or a known
  record. `NOT_CACHED` records become a gap (`publisher_lost`) when the origin stops offering the track. They delay a live
  successor only if the epoch has ended and the sources differ, and only until the interruption. After one retention without a publisher it ends
  as `lost`, or with gaps and as `finished` if its end is known. After a gap, records are discarded up to the next group
  start, and adjacent gaps with the same reason become one event. An ended epoch is skipped if the stalled one before it still
  delivers a record after 5 s.
