# Reloading each file by itself

A reload was all or nothing. One RSA-1024 key in a downloaded JWKS kept a denied subject connected, at relays and
gateways, and only a log line said so. The same held for any other bad file. Two more causes were outside the reload:
the relay's unit ran `config check` before it sent SIGHUP, and a draining gateway ignored SIGHUP.

| Option | Result |
|---|---|
| Apply the deny list first, then the rest as a whole | Not built. Removing a key or a CA is also a revocation. |
| Treat a bad key file as empty | Not built. A truncated download would close every viewer. |
| Each file keeps its own last good content | Chosen |

Making a pattern an error would have made the fault more frequent, since `/league/*` would block the subject on the next
line. An invalid list therefore adds its valid entries and lifts none. Each entry is parsed again by itself, so that a
file cut off at `"/league` cannot deny the league. Each line is also tried alone, for a repeated key from `echo >>`.
Paths may contain `*`, and a publisher must not escape by its choice of name, so `{ literal = "..." }` exists.

An invalid configuration file still keeps all its settings, `[auth]` included. Taking that table from a wrong or empty
file would remove every token key.

## Source priority

A relay refuses a priority above the token's limit and does not lower it: the priority is part of the source's rank, which
must be equal at every relay that the publisher uses.

"A backup is on air" is not a state in the mesh, which knows only ranks. It is defined as a lower source after a higher one.
The mesh cannot tell that from a camera's return after an intruder, and a gateway that starts after a switch has no history.

## cgroup limits

The code already walked the ancestors, so my first reading found no fault. It joined the path in `/proc/self/cgroup` to a
fixed mount point, which is wrong where only a subtree is mounted. In a chroot with such a file tree, e462f3f chose a
31.5 GiB cache under a 512 MiB limit, and one gateway thread for 1.9 cores. It is now 128 MiB and two threads.
Admission under a real quota was not measured.
