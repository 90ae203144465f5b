# Listings, and moq-transport viewers

Beside 20,000 broadcasts, the first moq-lite viewer of the root cost 40 MiB for the library's cursor, and each moq-transport viewer 33 MiB and 2 s. For the latter the library also scans all routes for each that it sends.

| Option | Verdict |
|---|---|
| One cursor for the gateway, from its start | Rejected. It moves the 40 MiB out of the viewer's figure without saving them. |
| Announce only the root to moq-transport viewers | Rejected. Discovery would fail silently, and a switch needs a retraction. |
| **A table that the directory feeds, with a listing for each scope** | Built: `listings.rs`. Scopes are indexed by prefix, so a change visits only the listings that have it. A test compares it with the library's cursor. |

Fourteen stock viewers now cost 0.7 MiB each on moq-lite, where they cost 3.1, and 0.8 MiB on moq-transport 22 (one run each).

The gateway answers `SUBSCRIBE_NAMESPACE` itself only on drafts 17 to 22, and only for a client with a hop id, which is the one sign of the cluster extension that the library exports. Drafts 14 and 15, and clients that take
unsolicited announcements, need a request for each broadcast, so their state cannot be shared.

My first version passed every test and saved nothing. It left a request with any parameter to the library, and the stock client always sends one. Only the memory measurement showed that, and no test would notice it again.

## Slow moq-transport viewers

The library has no limit for them. `group_expiry.rs` reads the header of each stream that it writes, and resets one 5 s after a later group of its track has begun. I left the order of groups alone, because some clients take the first that arrives as their start.
