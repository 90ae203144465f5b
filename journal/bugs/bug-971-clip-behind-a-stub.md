# 971: A clip from behind an edge that is not yet promoted is skipped, with a notice

- **Found by:** `succession::first_clip_of_a_new_origin_precedes_the_later_clips_of_another`, with a `transit_cost` of 1,000 on its three relays.
- **Symptom:** During a break, two origins take turns with clips on one path. The viewer's only path to the first leads through the second, which is an edge. Afterwards the first origin's clip is `skipped`.
- **Cause:** The edge lists its own later clips at once, and advertises the other origin only after its promotion, about 100 ms later.
- **Fix:** An edge that reaches an origin promotes itself while a neighbour has no other link.
- **Limit:** An edge can also be the only link between two meshes of several relays each. While it is itself the only origin, their digests agree, so the first other origin crosses it 100 ms late. That is a case of [705](bug-705-clips-with-skew.md).
- **Test:** That test, which now also runs with edges.
