# 531: a datagram hid a track's newest group from a gateway's first viewer

- **Found by:** an independent model tester (clients).
- **Symptom:** An encoder sent one group and then datagrams. A later viewer at another gateway got only the datagrams.
- **Cause:** Each datagram began a mesh group, where subscribers join.
- **Fix:** After a complete group, a datagram begins a mesh group only once datagrams of that group's size have passed. That mesh group repeats the group, which gateways with viewers skip.
- **Cost:** Up to twice the bytes of such a track's datagrams. A first viewer can get datagrams of up to the group's size from before its request.
- **Test:** `gateway::ingest::first_viewer_gets_the_group_that_precedes_datagrams`, which fails with the old gateway. The tester's script, with the web client, holds.
