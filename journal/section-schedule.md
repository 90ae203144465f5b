# Scheduling the exclusive sections

## Problem

Workers made a relay slower than one thread in bursts of routing, cold joins and reconnects, and [collapsed a mesh on hosts that lose CPU time](full-size-runs.md#results-at-5ce9af0b).
In a storm of cold joins, an edge with workers answered each edit within 8 ms, while its upstream's input waited for 3 s.

## Design

The time that workers hold the lock is work that one thread would have to do too. A lock that is never idle while there is work therefore cannot make a relay slower.
No worker blocks in the lock, the protocol thread runs the workers whose threads are late, and the core completes earlier edits before it takes new ones.
