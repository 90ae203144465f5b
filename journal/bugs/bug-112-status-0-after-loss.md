# 112: status 0 after a loss that the origin cannot see (partly open)

- **Found by** two independent model testers (clients and gateway; core fixes).
- **Symptom.** `pub` exited with 0 although a subscriber lost frames, with a notice. [117](bug-117-hub-outage.md) fixed the outages that one origin process sees whole.

| Mode | Cause | Fix |
|---|---|---|
| A hub is down for 15 s, and the origin restarts or drains meanwhile | Only the origin knew of the outage, and reported it after 9.5 s. | It sends `OUTAGE` at once. The publisher keeps it, and asks each origin whether it is over. It fails if its cache drops a record of the outage first. |
| An outage beyond the first hop | A transit relay forgot a lost neighbour's interest. | It passes `OUTAGE` toward the origin. Each relay on the way ends it if it sees the prefix requested again. |
| An outage while others request the track, or a full link between relays | No relay told the publisher of a gap. | The subscriber's relay sends `DELIVERY(lost)`. An earlier subscriber of the relay that lost the link no longer counts as a replacement. |
| An edge is frozen or down for 20 s, alone or with its hub, while others request the track | Its subscribers return on new sessions, whose fetches looked like rewinds. | `DELIVERY(lost_at_join)`, which any relay that saw the outage turns into `lost` ([124](bug-124-viewer-fails-flush.md)). |
| A track ends and expires in an outage while others request it, and `pub` runs on | The subscriber got only a tombstone, and fetched nothing. The origin no longer knew the publisher. | The subscriber sends `DELIVERY(lost_at_join)` once for that tombstone, because only it knows that it lacks the track. The origin keeps the publisher's session with each tombstone. |
| A 7 MB frame takes 14 s on the second link, and the hub restarts after the exit | The flush ended after 10 s whatever was in flight beyond the first hop. | The subscriber's relay sends `DELIVERY(late)` for an ended track. The flush waits up to 5 s for `complete`, and otherwise fails. |

A subscriber's own link, process and `max_lag` cause no report. Otherwise any one of 20,000 viewers would decide the status of every publisher that it watches. For that reason
the subscriber's relay reports, and not the subscriber or the publisher's own answer to a `FETCH`: the publisher cannot tell a recovery from a rewind or a suspended viewer.

**Cost.** Two optional messages, sent only in a fault: two for each lost prefix and hop, and one in 2.5 s for each affected source and edge. An ended track stays announced up to 5 s longer, and a flush
lasts as much longer, plus 2.5 s after an outage. A relay that stops for good as its last viewers leave now gives status 1 at any distance ([826](bug-826-undecidable-status-1.md)). Relays before 0.5.0 drop both messages.
A relay passes on at most 128 reports of expired tracks for each heartbeat. Such a report also fails the flush of a backup whose clip would not have been selected.

**Open, with no possible fix.** The status is 0 if subscribers stay cut off until the exit, and another relay still requests the track, or the cut preceded the track by over one retention and the origin has another link.

Take two runs in which an edge falls silent. In one it has lost its power, together with its subscribers, and the status must be 0. In the other only its links are cut, it has a subscriber, and the status must be 1.
Nothing crosses the cut, so every other node gets the same input in both, whatever the protocol, and the publisher must exit at some time. An identity for each subscriber would not help: one can join the edge after the cut ([125](bug-125-silent-leaf-gains-viewers.md)).
The only choice is which run gets the wrong status. Status 1 in both would fail every publisher of a mesh at the power loss or removal of any relay ([826](bug-826-undecidable-status-1.md)).
`publisher_reads_the_same_bytes_whether_a_silent_edge_has_a_subscriber_or_has_stopped` runs both, and compares the byte counts of the publisher and each relay on its side.

A `flush` of a track that keeps running does not wait for a lag beyond the first hop. A loss that follows fails the next flush.

**Tests.** `flush_reports::` and `e2e/cases/run.sh 112`. For the tombstones, they are `track_that_expires_in_an_outage_fails_a_later_flush_although_others_received_it` (30 of 60 cases failed before) and `track_that_expires_in_the_break_of_a_subscriber_fails_no_flush`.
`subscriber_that_stays_cut_off_fails_the_flush_of_a_track_that_others_receive` and `cut_that_precedes_a_track_fails_its_flush` are expected to fail.
