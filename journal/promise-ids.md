# The promises, by id

The bug cases and the bug entries cite these ids. The list is model-written from the product brief and the documents at commit 7232cd8,
and is not updated: the manual has the current wording. Durations are defaults.

## B: the brief

- B1 "each relay forwards exactly the tracks its neighbours want, and neighbours can change what they want at any moment without tearing down the session." (paragraph 1)
- B2 "it runs 2,000 relays across regions and carries 300,000 live tracks named by paths like /league/match-17/cam-4/720p." (paragraph 2)
- B3 "Downstream relays subscribe to path prefixes, not single tracks." "relays widen /match-17/cam-4 to /match-17, or narrow back, tens of times per second per link. A missed route means a black screen. A duplicated one doubles bandwidth on a link already near capacity." (paragraph 2)
- B4 "Each edit travels as a request on one side's ordered stream and is answered by a marker on the other's, so both ends switch their route state at the same logical point." (paragraph 3)
- B5 "Edit storms: 50 edits per second on a link while 5,000 route changes are in flight, with widen and narrow crossing each other and a relay dying mid-edit." (Failures)
- B6 "Snapshot floods: resending everything on each edit turns 10,000 routes per link into gigabits of churn." (Failures)
- B7 "Restart cascades: one relay with 400 neighbours restarting causes stale routes to loop or vanish across the mesh." (Failures)
- B8 "While a subscriber stays interested in a track and a live path exists, every group arrives exactly once and in order." (Promises)
- B9 "A track covered by both the old and new interest sets sees no gap and no duplicate across the edit." (Promises)
- B10 "Once edits stop and no messages are in flight, both ends of every session agree on the interest set and the routes, and sends stop for removed prefixes within 2 seconds." (Promises)
- B11 "If a path dies, the subscriber is told about the gap explicitly. Delivery may be delayed, but it is never silently lost or silently duplicated." (Promises)
- B12 "Invalid edits such as nested or unknown prefixes are refused and close the session." (Promises)

## G: docs/guarantees.md

- G1 P1 to P6 hold with default settings, also behind the gateway "as far as MoQ can express them". (introduction)
- G2 "A **live path** is any chain of working links from any relay in the publisher's list to any relay in the subscriber's. Only these limit P1, and P4 holds in all of them:" (Limits)
  1. "A break longer than `retention` (10 s), or than the publisher's cache holds. Only what has expired is lost."
  2. "No path with spare capacity, to within `max_lag` (9 s). Relays move traffic to paths that have some. When none has, low priorities and then large tracks lose groups first."
  3. "A path that is up for less time than a handshake and a fetch take."
  4. "Records that died with their publisher. After a successful `finish`, its relay's crash loses none either."
  5. "A subscriber that asked to skip, with `max_lag`, or that joins a group above `max_group_bytes` (64 MiB)."
  6. "The source that is not selected, when a path has two."
- G3 B8 holds; a gap notice does not excuse a loss that a live path could have avoided. (P1)
- G4 Delivery starts at group 0 if requested before the track began, otherwise at the open group. (P1)
- G5 No frame arrives twice while a path stays covered. Removing and adding a prefix replays the open group. (P1)
- G6 One epoch of a path is delivered at a time; an ended one arrives whole before its successor. (P1)
- G7 Every subscriber gets the higher `source_priority`; of equal sources, the later. (P1)
- G8 A track that stays covered has no gap, duplicate or restart, however many edits are in flight. (P2)
- G9 At rest, both ends show the same interest, route count and digest in `/v1/sessions`. (P3)
- G10 Sends for a removed prefix stop within 2 s, on every link to the origin where nobody else requests it. (P3)
- G11 No path, or a stall behind a lagging one, gives `TrackInterrupted`; one retention without a path gives `lost`. (P4)
- G12 A `Gap` names unrecoverable groups. Only `finished` implies that every group was delivered or named. (P4)
- G13 An epoch that began while requested gets `TrackStarted` or `TrackSkipped`, even if expired; unrecoverable names give `PrefixGap`. (P4)
- G14 An invalid edit changes nothing and closes only that session (`unknown_prefix`, `nested_prefix`); so does input past a limit. (P5)
- G15 A relay sends only tracks inside the neighbour's interest. (P6)
- G16 With no fault and no path change, no relay receives a frame twice. (P6)

## W: protocol and routing

E, D, S and L in a source are rules of that file.

- W1 Any topology works, without a coordinator; moving from a failed or full path loses no frame. (README.md, introduction)
- W2 Prefixes match whole segments, case-sensitively. Paths: at most 1,024 bytes and 32 segments, NFC-normalised; no control character, empty segment, `.` or `..`. Frames: 0 B to 16 MiB. (docs/concepts.md#paths)
- W3 Batching adds up to 4 ms per hop; 28 ms above 16 sessions. (README.md#limits)
- W4 Sessions use the highest common version or get `unsupported_version`; unknown types from `0x40` and unknown parameters are ignored. (docs/protocol.md#later-versions)
- W5 A rule violation closes only that session, with its code. Two relays keep one session. (docs/protocol.md#sessions)
- W6 Edits are atomic; a marker never waits for an upstream; routes that stay covered take no message. (docs/protocol.md, E1–E3)
- W7 Adding a prefix without tracks is valid; removing a non-member, even a covered one, is `unknown_prefix`. (docs/protocol.md, E4)
- W8 `SYNCED` follows all live routes of an added prefix; a narrow gets none. (docs/protocol.md, E5)
- W9 An uncovered route is parked for 3 s, outside counts and digests; an edit crossing its withdrawal causes no duplicate. (docs/protocol.md, E6)
- W10 Past `max_relay_entries`, clients are closed and the link stays up. (docs/protocol.md, E10)
- W11 Caches keep retention plus the open group, never above the byte budget; evicted records are fetched again. (docs/protocol.md, D1–D2)
- W12 A track 9 s behind skips, with an `overload` gap, to the oldest group that waited under 4.5 s. Saturated sessions follow `priority` and starve nothing. (docs/protocol.md, D11)
- W13 An origin remembers up to 65,536 past tracks for 5 min. (docs/protocol.md, D12)
- W14 An epoch is interrupted without a route, after 2 s awaiting a known record, or after 1.5 s silent behind equal lag. (docs/protocol.md, D8)
- W15 All receivers select the same source, despite clock skew. (docs/protocol.md, S1)
- W16 A silent peer is unusable after 750 ms, closed after 2 s; a local pause is not counted against peers. (docs/protocol.md, L1–L2)
- W17 A starting relay forwards at once; readiness and `SYNCED` wait 1.5 s. (docs/protocol.md, L3)
- W18 The cheapest feasible path wins; a link costs the higher end's value (10); origins spread over up to four equal hubs. (docs/routing.md, R1; docs/protocol.md#sessions)
- W19 Next hops never loop, even briefly. Unreachable origins are forgotten after 60 s. (docs/routing.md, R3)
- W20 Merging claims above 1,024 loses no track; unused claims go after 15–30 s. (docs/routing.md, R5)
- W21 Interest leaves a closed or unusable upstream at once; a hub in a crash loop takes none. (docs/routing.md, R7)
- W22 Origins, or fifteenths of them, move losslessly off a lagging upstream, without configured capacity; behind a full uplink only the excess moves. (docs/routing.md, R9)
- W23 A move may take 5 s; probes find a recovered path in about 3 s; a publisher returns to one origin within 10 s. (CHANGELOG.md, Overload)
- W24 Two relays with one id route correctly, and the conflict is reported. (docs/routing.md#duplicate-relay-ids)
- W25 A slow neighbour uses no extra memory; over 8 MiB of queued notices gives `send_timeout`. (docs/architecture.md#the-data-path; CHANGELOG.md, Overload)

## C: clients

A bare `#heading` is in docs/clients.md.

- C1 Status 1: no relay answered initially, token or edit refused, frames expired unconfirmed. Status 2: invalid flag, file or line (above 32 MiB, unknown field). (#common-flags)
- C2 Each common flag has a variable. Without `--ca`, only loopback is dialled. `completions` supports five shells. (#common-flags)
- C3 A changed `--token-file` renews the token; expired or invalid content is ignored. (#common-flags; CHANGELOG.md, Operation)
- C4 `pub --json`: the first frame must start a group; a frame after `end` starts a new epoch. (#pub)
- C5 Synthetic tracks default to 30 fps, 30-frame groups, 200 B; `--count N` publishes `TRACK/0` to `TRACK/N-1`. (#pub)
- C6 At EOF, `pub` ends every track and exits once its relay's crash can lose nothing: 750 ms for a new path, up to one retention after a link loss without a fallback. (#confirmation)
- C7 SIGINT and SIGTERM do likewise, but exit 1 at a second signal, after 5 s without a relay, or after 15 s. (#confirmation)
- C8 A held backup is cached and not sent. Of equal priorities, the later first track wins. (#main-and-backup-sources)
- C9 A crashed or ended main delivers its remaining frames; a switch is `track_ended`, then `track_started` at the newest group. (#main-and-backup-sources)
- C10 A stall (450 ms and three times the longest recent interval) switches to the backup; without one, no event. (#main-and-backup-sources)
- C11 One stopped continuous track (3 s among its first frames) switches all tracks, unless the backup is silent too. (#main-and-backup-sources)
- C12 Subscribers return to a main that sends steadily for about 1 s and starts groups. (#main-and-backup-sources)
- C13 After 4 s of overload, lag stays within `--max-lag` plus one group, unless another subscriber behind that link needs every group. (#sub)
- C14 `sub --json` outlives stdin; `interest` replaces the set, dropping nested prefixes; `raw_edit` is unchecked. (#sub)
- C15 Events after `edit_applied` obey its set; `edit_id` counts from 1, null for a token cut. `synced` follows every live track's announcement. (#sub)
- C16 `gap` (inclusive range), `track_ended`, `track_skipped` (`is_final`) and `session_closed` have the documented fields and reasons; only a refusal ends `sub`. (#sub)
- C17 After `track_interrupted`, nothing is lost if a path returns within retention. (#sub)
- C18 `prefix_gap` (`origin_lost`) follows an origin's stop, power loss or 60 s unreachability; not a crash whose publishers all reconnect, a short break or a rolling restart. (#sub; CHANGELOG.md, Delivery)
- C19 An epoch resumes after `lost` at its next frame, after `superseded` at its newest group, without repeats. (#sub)
- C20 `--rewind` starts at the newest group that old, or the oldest retained; `cache_duration` at the publisher's relay extends it. (#rewind)
- C21 `fetch` returns one complete group, or `expired`, `incomplete`, `unknown_track`, `unavailable` (5 s without progress) or `too_large` (64 MiB). (#rewind)
- C22 `ls` prints sorted live paths, by default the whole grant, and pulls no frames; `--watch` prints `+` and `-`. (#ls)
- C23 Clients redial indefinitely, keeping edits and frames; a move loses and repeats no frame. (#connections)
- C24 A standby activates at once on a close, drain or 750 ms silence; after 750 ms in another partition, both are used. (#connections)
- C25 Lag growing for 2–3 s moves a client; it returns after about 2 minutes without lag. (#connections)
- C26 If every relay lags, tracks divide between two if they fit; otherwise the fastest is used, probing every 2.5 s. (#connections)
- C27 A subscriber queues 1 MiB, then stops reading; it loses nothing below `max_lag`. (#the-rust-library)
- C28 The examples run. A path has at most 1,024 epochs, allowing 50 restarts/s (`TooManyEpochs`). Public types are `#[non_exhaustive]`. (#the-rust-library)
- C29 Writes never wait, even while reconnecting; `wait_for_capacity` prevents cache overrun; each `create_source` fails over alone. (crates/trackmesh/src/publisher.rs)
- C30 `flush` awaits confirmation; `finish` also ends tracks, or fails with `FramesLost` or `TrackDenied`; dropping ends no track. (crates/trackmesh/src/publisher.rs)
- C31 `receive_event` is cancel-safe; an error follows the last event. Handles never wait. `request_groups` gets exactly one answer. (crates/trackmesh/src/subscriber.rs)
- C32 `add_prefix` replaces narrower prefixes; `remove_prefix` leaves wider ones; both return the `edit_id`. (crates/trackmesh/src/subscriber.rs)
- C33 `Error::Publish` and `Error::TokenSize` change nothing; `Debug` omits tokens. (crates/trackmesh/src/error.rs, options.rs)

## M: gateway and recipes

A bare `#heading` is in docs/gateway.md.

- M1 Unchanged moq-lite 01–06 and moq-transport 14–22 clients work over WebTransport and WebSocket; the same interoperability cases pass as on moq-relay 0.17.10. (introduction; #interoperability)
- M2 A refused or expired gateway token exits 1. Non-loopback `--listen` needs a certificate and token key. (#flags)
- M3 Certificates reload on change; without one, clients pin `/certificate.sha256`. `--prefix` limits announcements; `--cache-mib` bounds shared groups. (#flags)
- M4 The `?jwt=` grant must cover the whole broadcast; `*` grants nothing; expiry closes the session; the URL path roots names. (#tokens-and-grants)
- M5 `--allow-origin` restricts pages (403). Default: any with a token key; otherwise loopback pages, or none if the gateway has a token. (#web-pages)
- M6 All tracks come from the highest live source with a catalog; a switch retracts and announces the broadcast; one stopped video or audio track switches everything. (#main-and-backup-encoders)
- M7 A returning source repeats no frame, except a catalog or a track without a group for 10 s. (#main-and-backup-encoders)
- M8 A drain keeps subscriptions; the next gateway fetches missing groups; the web player pauses under 1 s. (#restarts-and-drains)
- M9 After their gateway restarts, viewers rejoin at the open group. A first viewer prefetches 5 s. (#restarts-and-drains)
- M10 Names are percent-encoded; group numbers, frames, timestamps, priorities and datagrams are unchanged. (#mapping)
- M11 Only complete groups end cleanly; viewers can fetch 30 s; a group delaying a newer one for 5 s is aborted. (#mapping)
- M12 Catalogs, their tracks and `--track` names are always requested; `pub` tracks without `%` are served. (#mapping)
- M13 Out-of-order groups are ordered within 100 ms; a reconnecting encoder replays none. (CHANGELOG.md, Gateway)
- M14 Refusals close one session with the documented code. Limits: catalog 1 MiB and 128 levels, 256 tracks, 1,024 broadcasts, 16,384 sessions; misspelt parameters are refused. (#refusals-and-limits)
- M15 At 80% CPU no viewer is admitted; after 2 s above 97% the newest fifth closes. (#refusals-and-limits)
- M16 SIGHUP reloads keys, deny list and certificate. `/readyz` is 503 when starting, draining, relayless or expired; sessions and metrics have the listed fields. (#operations)
- M17 All six recipes run as written: secured, backup, RTMP, SRT, HLS, HLS with backup. (docs/gateway-recipes.md)
- M18 The web player follows a switch; the backup HLS playlist continues its sequence with `EXT-X-DISCONTINUITY`. (docs/gateway-recipes.md, backup recipes)
- M19 The example plays four cameras and fails over when its transit relay is killed. (examples/cameras/run.sh)

## O: operations

A bare `#heading` is in docs/operations.md.

- O1 The demo, tests, install and two-relay example work with Rust 1.95 on Linux. (README.md, introduction)
- O2 Flags override variables, which override the file; lists replace; relative paths start at the file. (docs/configuration.md, introduction)
- O3 `config check` loads as the relay does and binds nothing; unknown keys and invalid values, including timer constraints, exit 2. (docs/configuration.md, introduction)
- O4 Defaults match the tables; port 0 is logged; `/readyz` fails after 5 s of isolation. (docs/configuration.md#settings)
- O5 One end's peer entry suffices; names resolve at each attempt; a relay skips itself. (docs/configuration.md#peers)
- O6 Limits, each with its reason: 16,384 sessions; per client 65,536 prefixes, 2,000 edits/s (10 s burst), 1,000,000 tracks; 4,000,000 entries per link. (docs/configuration.md#limits)
- O7 Logging never blocks, and counts suppressed and dropped lines. (docs/configuration.md#limits)
- O8 Caches use up to a quarter of physical or cgroup memory; a shortfall is logged, as is unavailable BBR. (docs/configuration.md#cache-size)
- O9 SIGINT exits at once. SIGTERM fails `/readyz`, moves traffic, and exits when idle, at 10 s or a second signal. (docs/configuration.md#signals)
- O10 SIGHUP applies at once; a removed peer after 2 s; certificates on new sessions. Changing `id`, `listen`, `admin`, `threads` or `[tls]` presence fails. (docs/configuration.md#signals)
- O11 The installation steps work; relays start in any order, without disk state; any one hub of the three regions can fail. (#deployment)
- O12 Units restart after 200 ms, except on status 2; relay reload signals first, then fails on a bad file; the gateway drains for 10 s. (deploy/*.service)
- O13 Raising `transit_cost` moves transit; edges carry it only as a last resort. (#live-changes; deploy/three-regions/eu-edge.toml)
- O14 0.4.0 and `e462f3f` share a mesh and upgrade by rolling restart; files stay valid except as listed. 0.3.0 is refused and needs a second mesh. (CHANGELOG.md, Upgrading)
- O15 `trace` subscribes to nothing, exits 0 only for `flowing`, and reports each documented state for its cause. (#trace)
- O16 `status` shows `up`, `lagging` (500 ms), `silent` or `down`, with 3–4 s mean rate, lags and main content. (#status)
- O17 `top` lists 10 busiest, most lagging and all down links; an unreadable relay exits 1. (#top-and-verify)
- O18 `verify` (4 s) exits 1 for `unreachable`, `part` or `disagreement`; continuously edited links are `changing`. (#top-and-verify)
- O19 The admin page shows links, sessions, tracks and traces. (#the-web-page)
- O20 Every endpoint returns its documented fields; `limit` is 1,000 (maximum 10,000); `offset` and `search` work. (#admin-api)
- O21 `/readyz` is 503 when starting, draining, isolated or with an expired certificate. (#admin-api)
- O22 Each listed metric has its stated meaning; no label names a client. (#metrics)
- O23 A switch logs a warning per track at both origins, and per broadcast at a gateway. (#source-switches)
- O24 The scrape jobs, dashboard and alerts work: RelayDown and LinkDown 30 s, Isolated and BackupOnAir 15 s, LinkLag from 0.5 s, ReloadFailed at once, and the others. (#alerts; deploy/*.yml)
- O25 The demo page edits interest, kills and restarts relays; a hub dies after a countdown. It runs until Ctrl-C on a terminal, otherwise 20 s; violations or interrupted checks exit 1. (docs/demo.md)
- O26 `bench replay` checks all six promises; a violation exits 1, an invalid trace 2. (docs/replay.md, introduction)
- O27 Events act as tabulated, equal times in file order; unknown fields are ignored. (docs/replay.md#trace-format)
- O28 Generators are deterministic: `edit-storm` has 62 edits/s and 5,000 route changes; `snapshot-flood` 10,000 routes at 50 edits/s; `restart-cascade` two 400-neighbour hubs. (docs/replay.md#generators)
- O29 Reports have the listed fields; percentiles are at most 3.2% high; waits count from the schedule. (docs/replay.md#report)
- O30 The checker allows 2 s (5 s after a fault; stall notices 3 s); no notice excuses a loss. (docs/replay.md#violations)
- O31 `place`, `replay-host` and `merge` span hosts; `merge` needs every surviving host's report. (docs/replay.md#replaying-on-many-machines)
- O32 The simulator and promise check exit 1 on violations; seeds determine simulations; promise-check failures print evidence and a repeat command. (docs/testing.md)
- O33 2,000 relays carry 300,000 tracks to 20,000 viewers with defaults and no violation or gap. (docs/scale.md, introduction)

## S: security

A bare `#heading` is in docs/security.md.

- S1 Without credentials only loopback is served; with TLS, clients and remote admin also need token keys. (introduction; docs/configuration.md#tls-and-auth)
- S2 The walkthrough works, and its last command is refused. (#a-secured-mesh-of-three-relays)
- S3 Secrets have mode 0600; keys and certificates are never overwritten; lifetimes: CA 10 years, certificate 90 days, token 12 hours. (#files)
- S4 The network cannot read or alter frames, paths or tokens. (#what-is-trusted)
- S5 A client cannot learn paths outside its grant, act as a relay or read the admin API. (#what-is-trusted)
- S6 An admin token changes nothing and receives no frames; a relay key cannot use another id or issue credentials. (#what-is-trusted)
- S7 Local processes cannot skip configured TLS or tokens; other sites cannot read, embed or drive the admin API or demo. (#what-is-trusted)
- S8 Logs, metrics and the admin API contain no token or private key. (#what-is-trusted)
- S9 TLS is 1.3; diallers verify `relay.trackmesh`; third-party intermediates work; chain expiry keeps sessions; gateway certificates cannot act as relays. (#certificates)
- S10 Tokens are at most 16 KiB; unknown and null claims are ignored; `token check` prints the grant or refusal. (#tokens)
- S11 Renewal causes no gap; a narrower grant cuts the interest. (#tokens)
- S12 `exp` is required, without leeway (`token_expired`); `nbf` has 60 s leeway. (#tokens)
- S13 Exceeding a grant or `max_source_priority` is `unauthorized`; a cap below 128 becomes the default. (#tokens)
- S14 `aud` must match `--token-audience`; its absence is accepted only without that setting. (#tokens)
- S15 Up to 16 PEM or JWKS keys: EdDSA, ES256, RS256 (2,048–8,192 bits); others are skipped. (#another-issuer; docs/configuration.md#tls-and-auth)
- S16 Denying a token or relay, or removing its key, audience or CA, closes its sessions at reload (`unauthenticated`) and refuses new ones. (#revocation)
- S17 A prefix denied at a subscriber's relay ends as `denied` there, cannot be fetched or listed, and still transits. (#revocation)
- S18 Denied at the publisher's relay, it ends everywhere; `pub` continues other tracks, then exits 1. Allowing it resumes at the newest group. (#revocation)
- S19 Pattern-like entries are errors. A bad file exits 2 at start; at reload it keeps old content and blocks no other file; valid deny entries are added. (#revocation)
- S20 Loopback admin needs a loopback `Host`; otherwise HTTPS and an admin token, except `/readyz`. Commands send tokens only over TLS to mesh relays. (#the-admin-api)
- S21 Rotating a certificate, token key or CA causes no gap. (#rotation)
