# No code sees a closed session

A closed session's routes, prefixes and cursors are removed [in slices](sliced-scans.md), and other sessions' input arrives between them. Two overloaded runs ended in panics there:
a `SEEK` indexed the session of a closed publisher's route, and an `OVERLOAD` read a responder whose cursors were gone while its scheduler still named them.
The relay indexes its session table at about 40 sites, and its responders at about 80.

| Option | Why not |
|---|---|
| A guard at each site | The next site would lack it. |
| Keep the closed `Session` readable until the last slice | Nothing panics, but queries go to a peer that has gone, and a half-emptied responder stays readable. |
| Remove everything in one call | A session can have 300,000 routes. |
| **Move the responder and the requester out at once, and skip the slot in every index** | Chosen |

`FanOut` and `FanIn` own the only indexes from a track or a prefix to a session, so their iterators are the only sites that test for a close. The tables keep an empty responder and requester, on which a late timer does nothing.

The hard part is a closed publisher. Hiding its route before the relay has taken the track over would withdraw the track. `InboundState::get_local_state` therefore returns the state that the
take-over is about to store, from the same function. A closed session's route also still counts as a reference to its track id, or the sweep could reuse that id between two slices.

The random simulator missed both panics, also with `small-slices`: they need a query for one of the tracks of a session that is closing. `closing_sessions` sends ten a millisecond during a close.
