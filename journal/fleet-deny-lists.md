# A deny list at a URL

## Problem

A takedown meant editing a file and sending SIGHUP on every host, and nothing showed who had applied it. It should take effect on 2,000 hosts within 5 s,
and no fault of the list's server may undo it. The options below were compared on paper; only the chosen ones were built.

## Which list may remove an entry

| Rule | Objection |
|---|---|
| Any valid list, as for a file | An editor that writes in place serves an empty or partial file with a correct `Content-Length`. Cut at a line's end, that is valid TOML. |
| A newer `Last-Modified` | A restored backup and a truncated file both have one. |
| The same body at two polls | It delays a lift, and accepts a file that stays truncated. |
| A higher `version` anywhere | A file that is cut after its first line has it. |
| **A higher `version` in the last line** | Chosen. A test cuts a list at every byte. A cut inside the number only lowers it, and the entries are then whole. |

A list that fails the rule still adds its entries, so that a forgotten `version` never blocks a takedown, and lists without one stay valid. One with a lower
`version` adds nothing: a mirror that alternates between two versions would otherwise deny a lifted entry again, and the newer list could not lift it twice.
The list in force can thus be a union, so the saved copy is written from the entries, and is not the last body.

A process with neither a saved list nor a server exits with 1. Starting with an empty list would serve what has been taken down.

## Polling

- hyper was already linked. ureq and reqwest would have added a second HTTP client to each relay. `rustls-native-certs`, from the rustls project, and
  `httpdate`, which hyper uses, were already in the lock file.
- nginx derives `ETag` and `Last-Modified` from a time in seconds, so a second edit within one second can get 304 for ever. The client keeps a validator
  only once the file is 2 s old by the server's own clock.
- A connection that dies silently would cost the 10 s response timeout. A request on an open one is repeated on a new one after 2 s.
- The poller has its own thread. Parsing and `fsync` block, and the main thread also runs handshakes.

## Result

`e2e/measure_fleet.py`, with one nginx worker on a shared 32-core machine:

| | 200 relays | 2,000 relays |
|---|---|---|
| Until the last relay has a change, three to nine runs | 1.98 to 2.00 s | 2.03 to 2.86 s on 4 cores; 2.00 s on 8 |
| nginx | 100 requests/s, 1.5% of a core, 7 MiB | 1,029 requests/s, 9.1%, 33 MiB |
| An idle edge with polling, the system's CAs and a DNS name | 1.52 MiB, 0.124% of a core | 1.52 MiB, 0.127% |
| The same with neither | 1.18 MiB, 0.103% | |

On 6 relays, lists of 10,000, 100,000 and 750,000 token ids took 2.9, 14 and 69 MiB in each, and a change at most 1.8, 1.8 and 2.7 s.

Of 24 variants of a list, such as CRLF and a byte order mark, 17 gave the same digest. The other 7 removed nothing, and were reported with their line or their missing entries.
