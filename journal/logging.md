# Logging that never blocks

## Problem

With stderr a full pipe, the relay of commit `b10e857` blocked in its first log line. `/readyz` timed out, and the
process was still running 4 s after SIGTERM. Accepting, signals and the admin API share the thread that logs.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| `O_NONBLOCK` on stderr | The flag belongs to the open file description, so it changes the parent's and siblings' writes. It splits lines, and does nothing for a file on a stalled disk. |
| `poll` before each write | The same two limits. |
| `tracing-appender` | Its queue counts lines and not bytes, and the final error message and the panic hook would need a second path to stderr. |
| A 1 MiB queue and one thread | Chosen. |

The final `error:` line and panics use the queue too: either would otherwise hang an exiting process, which a
supervisor then never restarts. An exit waits at most 500 ms for stderr. A process that a signal kills loses what is
still queued.

## Result

With the same full pipe the relay is ready, and exits with status 0 in 0.52 s after SIGTERM. An idle relay's anonymous
memory went from 744 KiB to 784 to 788 KiB (release builds, three runs each). That figure includes every other change since
`b10e857`.
