# 117: Status 0 after a hub's outage of over one retention

- **Found by** an independent model tester (clients and gateway), as a part of [112](bug-112-status-0-after-loss.md).
- **Symptom.** The origin's only hub was down for 14 s, and 60 to 119 frames were lost with status 0.
- **Cause.** Isolation counted only during a flush, and any link sufficed for a confirmation.
- **Fix.** An origin remembers the prefixes of a lost neighbour until some session requests them or that relay returns. If a record below one is about to expire first, or expires in an isolation,
  its publisher gets `UNDELIVERED`. That fails the flush, unless another origin carries the tracks.
  [112](bug-112-status-0-after-loss.md) has replaced that message with `OUTAGE`.
- **Rejected.** Withholding `CONFIRM` for good needs no message, but fails a publisher whose fallback carried the outage and that has since returned.
- **Cost.** The status is also 1 if a neighbour stops for good while its last viewers of a prefix leave, because the origin cannot tell that they have.
- **Tests.** In `flush_results::`: `flush_fails_exactly_if_the_outage_of_a_hub_loses_frames` (18 of 48 cases failed before), `flush_fails_if_a_track_began_in_an_isolation_that_outlasted_retention` (1 of 2 without the rule for isolation),
  and `lost_link_with_a_detour_fails_no_flush` against false failures.
