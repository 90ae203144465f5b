# Identity: certificates, tokens and the admin credential

## Problem

2,000 relays dial each other by addresses that change, a client must never act as a relay, and `verify`
must read every relay's admin API with one credential.

## Names in a certificate

| Option | Verdict |
|---|---|
| Host names, as on the web | Every move of a relay, and every proxy in front of one, needs a new certificate. |
| `ID.id.trackmesh` as a DNS name | DNS names ignore case, and ids such as `..` or `-` are not DNS names. `Edge` would pass for `edge`. |
| `relay.trackmesh` for all, and the id in a URI name | Chosen. rustls's own verifiers do all the checking, and the id is compared byte for byte with `HELLO`. |

The cost is that any relay can answer a client that dialled another. A relay can already read and alter
every track, so this gives it little more: the tokens of those clients.

## Tokens

HMAC would put the signing secret on 2,000 hosts, so tokens are Ed25519. The library is `jsonwebtoken`,
which needs a cryptography provider:

| Provider | Result |
|---|---|
| aws-lc-rs | Not built: an earlier measurement gave 51 ms of CPU at each process start, against 8 ms for ring. |
| RustCrypto | Built. The crate's dependencies took 320 CPU-seconds to compile, with RSA, P-256 and P-384 code that nothing calls. |
| ring, through a 50-line adapter | Chosen. One library does all cryptography, and no algorithm but Ed25519 is present. |

The library's default leeway is 60 s, and even at 0 it accepts a token throughout the second of `exp`.
The verifier compares `exp` itself, because it needs the remaining lifetime anyway.

## The admin credential

A shared secret in a file is the usual answer. For `verify` it would have to be the same on every relay,
and it would never expire. An `admin` claim in an ordinary token needs no new file or rotation procedure.

The rule follows the listener's address, not each connection's. Admitting loopback connections to a
wildcard listener would be convenient, but a port forwarder makes remote connections look local.

## Wrong guesses

- **rcgen's `KeyPair::generate` was assumed to be P-256.** It is P-384. Every test passed; a profile of
  client connections showed about 3 ms of each handshake in P-384 arithmetic. The algorithm is now named
  and tested.
- **"Any JWT library can use `token.key`" was false.** ring writes PKCS #8 version 2, and `openssl pkey`
  3.0 refused the file. The key is now version 1, and an end-to-end test signs a token with Node.

## Counting a publisher's tracks across sessions

A track stays cached for about 20 s after its session, and `max_client_routes` applied to one session.
Four reconnects filled `max_relay_entries`, after which every publisher of the relay was refused.

| Count by | Verdict |
|---|---|
| Nothing: evict the tracks of closed sessions | Loses records that the relay has confirmed |
| Token | An encoder that gets a token at each start is a new client each time |
| Name | The client chooses it, and the default of `pub` contains the process id |
| Publish grant | Cannot be forged, but one faulty encoder would lock out a fleet that shares a grant |
| Name within grant, and half of the table for each grant | Chosen. It costs 8 B for each track, at its origin only. |

The count is exact, so it replaced the list of withdrawal times that estimated a session's cached tracks.
