# The driver of the hub benchmark

## Problem

T9 asks for 15 times the viewers from one hub, which is about 30,000 and may be 125,000. The first driver was a script that compiled a client
against each checkout. It had not run above 16,000 viewers, rebuilt a session's whole prefix set for each edit, checked 12 bytes of each record,
trusted the relay that a join starts at a group, and raised the load in steps of 15% from the start.

## Options

- **The client library.** It keeps a cache and makes an event of each frame, so it costs about as much as the relay. A driver also has to be
  built for each commit then. Not built.
- **Checking one session in seven**, as the bare prototype's driver did. A lost frame could pass. Not built.
- **Chosen: the wire format, with no cache and a schedule that both ends compute.** The size, group, due time and every byte of a record follow from
  its track and frame index, so the receiver keeps a cursor of 32 bytes and trusts nothing in the payload. A match's 73 tiles are bits, and an edit is the difference of two
  masks. TLS records are opened in place.

It is a package of its own in `peers/`, so it needs none of the peers' client crates. It has its own record layer, and not the product's, so that a
change of the product cannot change the load.

## What a step counts

- A join ends at the first frame of the group that was open at the edit. A relay that sends an older group, or waits for the next, pays in black-screen time.
- Frames and joins that have not arrived at the end of a step enter with their wait. Otherwise a hub that serves half of its sessions well would pass.
- The driver tracks the cut itself, so a skip on a track that stayed covered is a violation, and not a join.
- Video viewers change their track every 10 s. Earlier video figures had no joins, and are higher for that reason.

A publisher that omitted one frame, and one that flipped one bit at offset 150 of one payload, each ended the run with a violation.

## Measurements

On a shared machine with about three runnable threads for each core, a244c1b had a capacity of 2,180 viewers through relay neighbours on 5 cores, with its protocol thread
at 94%. The first driver had found 2,000 through subscriber sessions. The search took 64 s.

## Not done

The publishers are clients of the hub, so it is the origin of every track, and no join is cold. Sources that are relay neighbours would need a cache and a responder in the driver.
The neighbours negotiate no optional behaviour in `HELLO`.
