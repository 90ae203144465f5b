# Sealing and opening TLS records

## Problem

rustls's buffered connection allocates a buffer for each record and copies the plaintext into it, in both directions, and
reads through a 4 KiB buffer of its own. In a bare prototype on two cores, that with ring cost 13% more CPU per small frame
than sealing in place with aws-lc-rs, and 24% more for video. With 64 KiB writes and a 16 KiB `TCP_NOTSENT_LOWAT`, video cost
57% more.

## Interfaces of rustls 0.23

| Interface | Why not, or how |
|---|---|
| Buffered `Connection` | The copies above. It can export its keys, but then cannot derive the next ones, so `KeyUpdate` is impossible. |
| Unbuffered connection for the traffic too | It still allocates and copies each record, and then copies it to the caller. |
| Unbuffered handshake, then `KernelConnection` | **Chosen.** rustls runs the handshake and derives every key. We frame the records, which takes about 250 lines. |

The unbuffered connection has no exporter, which the proof of a renewed certificate needs, and whose value must equal that of
earlier versions. Each handshake therefore has its own key log, which keeps the exporter secret, and `TlsPeer` expands it with the
suite's HKDF. The tests compare it with rustls's own exporter, and run every suite, fragmentation, `KeyUpdate` in both directions,
the record limit and alerts against a buffered rustls peer.

rustls gets one record at a time during the handshake. Otherwise it opens the application data that follows `Finished` in the same
read, and the hand-over loses it.

"In place" became "out of place". The cipher reads the batch and writes the thread's record buffer in one pass, which costs the same,
and the protocol needs no gaps for record headers. A read decrypts into a second buffer, so the protocol gets one contiguous slice.

## aws-lc-rs against ring

The 51 ms at each process start are the **first random number**: AWS-LC seeds its generator from CPU jitter (`jent_keccakp_*`,
`jent_memaccess`), in code that is compiled without optimisation on purpose. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` removes it at build time,
but a library cannot set that for its users. Nothing else in the library is slow at its first call.

Best of 60 batches, on one core of a busy Xeon (Emerald Rapids):

| | ring | aws-lc-rs | Used |
|---|--:|--:|---|
| AES-128-GCM, 16 KiB | 2.44 µs | 1.65 µs | aws-lc-rs |
| AES-128-GCM, 256 B | 133 ns | 181 ns | aws-lc-rs: a small write costs 5 µs anyway |
| X25519, a new key and the agreement | 90 µs | 44 µs | aws-lc-rs, with a private key from `getrandom` |
| ECDSA P-256 signature | 27 µs | 32 µs | ring: it needs a random number |
| ECDSA P-256 verification | 108 µs | 93 µs | ring |
| Ed25519 verification | 85 µs | 58 µs | ring: not worth a second code path yet |
| The first random number | | 66 ms | never |

So the start-up cost is avoided, not deferred. A call that reaches AWS-LC's generator would bring it back.

## Large writes

A 128 KiB write gains nothing while `TCP_NOTSENT_LOWAT` is 16 KiB: the kernel takes one 64 KiB packet, refuses the rest, and the
remainder costs a copy, a poll and another call. A link is therefore *fast* once about 550 KB of full batches have each waited under 4 ms
for the socket. It then has 128 KiB batches and a 256 KiB limit, which delay a marker by about 3 ms at 1 Gbit/s. One slower batch ends that.
The larger limit also let BBR leave its start-up phase ([long-links.md](long-links.md)).

A batch that waits over 20 ms still quarters the next. That time used to include the relay's own queue, so an overloaded relay made its
writes smaller and dearer. It now ends when epoll reports room.

## Results

`trackmesh-hub-bench` on a quiet 32-core EPYC machine, the commit before `2191c318` against it, three alternating runs. CPU per delivered frame, median and range:

| | Buffered rustls | This record layer | |
|---|--:|--:|--:|
| Small frames, 1,500 viewers, 4 cores, ns | 1,362 (1,303–1,400) | 1,274 (1,222–1,283) | −6% |
| Small frames, 400 viewers, 1 core, ns | 3,307 (3,245–3,431) | 3,007 (2,966–3,263) | −9% |
| Video, 1,200 viewers, 1 core, µs | 22.6 (20.8–23.4) | 23.0 (22.8–24.4) | none |
| Video, 8,000 viewers, 8 cores, overloaded, µs | 18.2 (17.4–18.7) | 18.3 (17.6–18.5) | none |

We expected 12%, and 36% for video. The video gain did not appear. At these loads a write holds one or two frames, so no link becomes fast, and AES is only 15% of the profile, beside 13% for copying
from the cache and 11% for the kernel's clearing of socket pages. A core that is 90% busy also turns saved time into smaller batches. We have not separated those causes.

## Processors without AVX-512

aws-lc-rs uses the vector AES instructions only with AVX-512, and ring only with AVX2. On Zen 3, AES-GCM was 31% of a hub's time with video, so such processors now use ring.

ring encrypts only in place. With a copy before it, AES fell to 16%, but copying rose from 14 to 29%, in a run with 12 to 31% stolen: no gain. A relay therefore seals each full record within its batch. The content type borrows the
next byte for a moment, and one `writev` joins the ciphertext with the headers and tags. A frame then cost 15.3 to 15.8 µs at 10,500 viewers in three runs, against 19.6 at 10,000 in one earlier run, with other changes between them.
Sealing in place was not measured by itself, or on a processor with AVX-512.
