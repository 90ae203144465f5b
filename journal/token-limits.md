# Limiting a token's sessions

## Problem

One viewer token opened 12 sessions. A plain count locks a client out behind its own dead session, which a relay keeps for 2 to 10 s and a gateway for 10 s or more.
The options below were compared on paper.

| At the limit | Objection |
|---|---|
| Refuse | The lockout |
| Close the oldest | Clients redial and resume without loss, so any number of them take turns and get every frame. With a final close, one device's reconnection ends another's session. |
| Admit, and close the excess after a grace period | Each redial gets a new grace period. |
| **Replace a dead session, or else refuse** | Chosen. The count never exceeds the limit. |

## What counts as dead

- **The same client.** `HELLO` has a random `client_id`, so a client whose connection was reset on one side replaces its session at once. A forged id gains nothing: it only replaces a session of the same token.
- **A silent session**, for a restarted process or an older client.
- **A publisher without a record for 750 ms.** A gateway publishes with its encoder's token, and keeps that session after it has lost the encoder. The encoder would otherwise
  be refused at its next gateway. Two idle publishers of one token replace each other in turn, within the limit.
- **On a gateway**, stock clients send no id, so QUIC sessions get a `PING`. A WebSocket session is replaced without a probe, because its library exposes none. Stock players
  that share a token on WebSocket therefore interrupt each other, and are not refused.

Standby sessions count. If they did not, a failover could be refused, which is when it matters.
The key is the `jti`, or the claims: the holder of an ES256 token can change its signature.
