# Unsent gRPC errors, `memory.high`, and keep-alive connections at shutdown

## Errors that a client does not read

A full node with 1 GiB aborted after about 130,000 calls on a connection that was never read. A gRPC
error is one HEADERS frame. It has no body whose drop reports that it was sent, so nothing charged it,
and h2 queued it while the socket was not writable: about 2 KiB each.

| Option | Why not, or why |
|---|---|
| Only a limit on concurrent streams. h2 counts a stream until its frames are written, and stops reading once it must refuse one. | To stay within the guaranteed 128 KiB of a connection the limit would be 64, which queues the unary calls of ordinary clients. A limit that they never reach still allows 32 MB for each connection. |
| Stop reading while the socket is not writable, as Go's gRPC does for control frames. | The memory stays allocated until a timeout. An h2 client that owes a PING reply stops reading too, so both can wait for each other. |
| Close after a fixed number of errors without write progress. | A client that reads one byte now and then resets the count. |
| **Count the errors since the library last had nothing to write, charge them to the connection's backlog, and close if that is exhausted.** | Chosen. Headers are exempt from flow control, so the queue is empty unless the last write was pending. |

These were compared by reading h2 0.4.21; only the last was built. A write is also pending when the task
has used its budget in tokio's cooperative scheduling. That must not close the connection of a client
that reads, so it is a third state, and a limit of 16,384 streams bounds what can accumulate in it.

The reproduction script now ends after 42,539 calls with a closed connection and a running node. Its
control, which reads the errors, completes 300,000 calls.

**That fix was incomplete.** A tester aborted a full node of 1 GiB with 48 such connections, in all three runs that passed a million calls.
With 4, 8 and 24 connections it held. One poll of a connection read until its cooperative budget was used, which opened up to 16,384 streams,
about 32 MB. The write of their errors was then in the third state, so nothing was charged.

The second fix removes that state instead of handling it:

- Writes are exempt from cooperative scheduling, so a pending write always means a full socket.
- One poll of the task reads at most 32 KiB, which is under 3,000 calls.
- The poll's last round reads nothing. A task therefore yields only after the errors of all its new streams are written or charged.

The tester's script aborted the old release build after 63 s, and the new one survived three of three runs. The three parts were not tried
separately. A process test with eight connections passed on the old debug build too, and one with 24 took 168 s, so the regression test
polls one connection by hand instead.

`guaranteed_backlogs_stay_within_the_resource_limit` aborted its node in 2 of 28 runs, and I suspected the new code. A trace of `VmData` showed the
old build within 0 to 4 MiB of the limit too, in steps of up to 20 MiB. The test set `RLIMIT_DATA` after the start, so jemalloc kept its default of
retaining address space, which a node that starts with a limit turns off. The test now starts the node with a limit, and at least 12 MiB remained
in eight runs. Turning retention off for all nodes would cost a `munmap` for each large block, so the manual says to set the limit before the start.

## Control groups

The limit is now the lower of `memory.max` and `memory.high`. With a mock cgroup of 512 MiB in
`memory.high`, the node's limit went from the machine's memory to 491 MiB.

No memory test had run under a real cgroup. One run, with three two-core nodes, each in its own
**version 1** cgroup of 400 MiB and with data on a disk: the nodes reported a limit of 400.6 MiB, refused
writes with `MEMORY_FULL` at 239 to 248 MiB and 10,600 items of 20 kB, restarted after SIGKILL with all
items, and took writes after a delete. `oom_kill` was 0 in all three groups. The Rust memory tests
themselves still use `--memory-limit-mib` and `RLIMIT_DATA`.

**Version 2 was not available:** the machine's unified hierarchy has no memory controller. Its files
are covered by unit tests and the mock only.

## Keep-alive connections

A load balancer moves only new connections. The node closed the established ones when it stopped, which
raced with the clients' next requests: 17 of 8,930 queries failed in six restarts. HTTP/1 responses now
have `Connection: close` during the shutdown delay, on nodes and proxies: 0 of 8,436 failed. A
connection that is idle for the whole delay can still race with its closure, as with any HTTP/1 server.
