# One dial policy

## Problem

The library, the relay and the simulator shared only `Backoff` and the fallback delay. Each had its own copy of
the other dial decisions, so a passing seed said nothing about the code that ships. The simulator's connect
timeout was 1 s, and the product's was 5 s.

## Differences between the copies

| | Library | Relay | Simulator |
|---|---|---|---|
| Connect timeout | 5 s | 5 s | 1 s, and only if the round's last target was silent |
| Silent target | The attempt stays open, and may still win | The attempt stays open | Failed at once; only the delay of a parallel attempt was modelled |
| End of a round | When every attempt has failed | One attempt | When the last target has been tried |
| First round fails | `connect` fails | Redials | Redials |
| Fallback delay | From the client's timers | | From the default timers |
| Paused input | No redial | | Redials |
| Paused process | No dial | No dial | Dials |
| After `duplicate_session` | | Waits for the other session to close | Polls every 250 ms |
| Established means | The `Established` event | A peer name | A peer name |
| Long session that was never established | A failed attempt | Resets the backoff | As each of them |
| Stops at | A refusal | `self_dial` | As each of them |

`DialPolicy` keeps the first two columns, as two roles.

## Options

- Share more constants and helper functions. The worst difference was in control flow, which this leaves
  triplicated. Not built.
- One async function, generic over a runtime. The simulator would need an executor. Not built.
- Chosen: a state machine that returns actions. The relay and the library also share its tokio executor,
  `Connector`. The race between the addresses of one name is a client's first round with a delay of 250 ms, so it
  is a third role and not a second implementation.

Session state is kept for each target, and every input and action about an attempt or a session names its target.
A second session needs `handle_connected` to enter `Connected` only once enough targets have one.

## What failed

The guess was that the real timeouts would fail some seeds. With the product's behaviour ported unchanged, 4,000
seeds and all 86 scenarios passed.

The table showed a bug that they missed. A round ended only when every attempt had failed, so one silent relay kept
a client from redialling the others for 5 s. The new `dialling::` scenario restarts a relay after 0.5 to 7 s while
the publisher's fallback is powered off.

| Recovery after the restart | Round waits for every attempt | An attempt may outlast its round |
|---|---|---|
| Simulated, worst of the outages under 5 s | 4.79 s | 0.27 s |
| Simulated, worst of the outages of 5 to 7 s | 4.81 s | 0.81 s |
| Real processes with TLS, a 1.5 s outage, until `sub` has a session; three alternating runs | 4.30, 4.29, 4.30 s | 0.10, 0.17, 0.15 s |

The 0.81 s is one fallback delay: when the silent attempt times out, it starts again first. The longest delays of
the `alternation::` scenarios did not change.

Retrying every failed target early would have added a bug. A relay that accepts the connection and then rejects the
session cancels the other attempts each time, so a slow relay could never finish its handshake. Such a target is
`Rejected`, and waits until the other attempts have failed or one has timed out. Waiting until no attempt is
pending is not enough, because the attempts on two silent targets overlap for ever.

## Remaining limits

- A silent host is probed only by the kernel's SYN retransmissions, modelled at 1 s and 3 s. A healed link can
  therefore stay unused for 2 s plus a backoff of up to 1 s, while L4 allows 1 s for a redial. No seed fails for it.
  A fresh attempt each second beside the pending one would remove the difference.
- With round trips of 250 ms, a subscriber whose two relays pause in turn for 2.05 or 2.1 s still loses groups.
