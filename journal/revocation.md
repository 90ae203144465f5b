# Revoking access

## Problem

Commit `b10e857` checked credentials only at the handshake. After a signing key was removed and the relay reloaded, 0 of
its 50 subscribers were closed.

## Sessions

- **Verifying every token again** was rejected without building it. It keeps secrets in memory, and runs up to 16,384 signature
  checks with forwarding stopped.
- **Chosen:** a session keeps its token's id, subject, audiences and the digest of the key that verified it. The handshake
  and the reload call the same `check_identity`.

A link keeps its peer's chain, and the main thread verifies it against the new CAs. It subscribes to reloads before its
handshake, so that a reload during the handshake is not missed. The check uses the time of the handshake. With the current
time, the first reload in a mesh whose certificates had all expired would cut that relay off during the repair.

Certificates are denied by serial number or relay id. A SHA-256 fingerprint was the first idea, and is unsafe: an ECDSA
signature (r, s) is also valid as (r, n - s), so a thief can give a certificate a second fingerprint without the CA.

## Prefixes

| Option | Objection |
|---|---|
| Narrow the grant, and cut interest with `GRANT` | An interest set cannot express `/league` less `/league/match-17`. |
| Close every session that overlaps the prefix | It ends a viewer's, an encoder's or a gateway's other tracks. |
| Treat the track as unavailable to that session | Chosen. Listings, live records and fetches all need an active route, so one test covers them. |

`WITHDRAW` alone looks like an outage, and would end as `lost` one retention later. `DENY` precedes it, and relays pass it
on. A denied withdrawal does not wait for queued records, as others do. Tombstones are filtered separately, and a publisher's
flush must not wait for a reader from which the track is withheld.

A transit relay's list binds only its own clients and publishers, so a regional blackout at a hub does not black out
the regions behind it. The origin still receives and caches a denied track; the encoder's uplink pays for that, and the
track resumes as soon as the entry is removed.

The first version applied prefixes only at a reload, and ignored those present at start-up. Every test had begun with an empty
list; reading the code found it.

## Result

From SIGHUP to the last event, on one relay with TLS, in a debug build on a shared 32-core machine:

| Reload | Three runs |
|---|---|
| A key is removed; 50 of 50 subscribers are closed | 13, 14 and 14 ms |
| 10,000 of a subscriber's 20,000 tracks are denied; the others have no event but frames | 56, 140 and 52 ms |

The rotation test had replaced the CA and the token key in one step, and expected sessions to continue. It now follows the
documented rotation: no loss while both generations are listed, and a refusal once the old one is removed.

## Other issuers' tokens

`nbf` has 60 s of leeway. `exp` has none, because it also ends a session. An `exp` from 10^12 is taken for milliseconds:
that still accepts the year 9999, which issuers use for "never". The chain's expiry includes the CA. rustls ignores
a trust anchor's dates, but other clients of the admin API do not.
