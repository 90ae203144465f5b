# 971: A clip from behind an edge that is not yet promoted is skipped, with a notice (open)

- **Found by:** `succession::first_clip_of_a_new_origin_precedes_the_later_clips_of_another`, with a `transit_cost` of 1,000 on its three relays.
- **Symptom:** During a break, two origins take turns with clips on one path. The viewer's only path to the first leads through the second, which is an edge. Afterwards the first origin's clip is `skipped`.
- **Cause:** Inferred, not traced. The edge lists its own later clips at once, and advertises the other origin only after its promotion, about 100 ms later.
- **Avoid it:** Give a relay that is the only path between two others a `transit_cost` below 1,000.
- **Next:** Promote an edge while a neighbour's digest has no `is_multihomed`, and the mesh has an origin.
