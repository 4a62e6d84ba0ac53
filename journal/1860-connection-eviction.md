# Connections are closed by a measurement of the process

## The problem

The two fixes of journal 1470 charged unsent errors. A full node with an `RLIMIT_DATA` of 1 GiB still aborted after 78 gRPC
connections that each sent one burst of 5,000 calls, read every response and stayed idle. Each kept 3.7 MiB. The first 256
connections of a port were never closed, on the assumption that each holds 96 KiB and a backlog of 128 KiB.

Reading h2 0.4.21 and hyper 1.13.1 showed that the assumption fails in many ways. Only the figures in bold were measured.

| What a client can make one connection hold | Bound |
|---|---|
| The slabs of streams, received events and queued frames, which keep their peak capacity | 16,384 streams of about **1.5 KiB** |
| Streams that either side has reset | 8,192 for 5 s, and 16,384 that are not yet accepted |
| Header maps: one byte of HPACK is a whole field | About 500 fields for each stream |
| An incomplete header block, which starts no request | Six frames of 256 KiB |
| The read buffer, which a frame's first 9 bytes grow | 256 KiB |
| Earlier read buffers, which a slice keeps allocated, such as a DATA frame of one byte | 256 KiB for each slice |
| DATA that no handler reads, and an event for each small frame | The window: 16 MiB, or 1 MiB on the HTTP port |
| HTTP/1: the read buffer of an incomplete head | 408 KiB |

The libraries report none of these, and several involve no request, so no layer above them can charge them.

## Options

| Option | Why not, or why |
|---|---|
| A limit of a few hundred streams, and a charge for their peak | Covers the first row only. It also queues the calls of ordinary clients behind slow ones. |
| Attribute jemalloc's counters of the thread to each poll of a connection | A request is allocated in the poll and freed on another thread, and a response the other way round. The sum drifts without bound in both directions, so it blames busy clients, and large responses hide growth. |
| An owner in the header of each allocation | Exact, but every allocation of the process pays. |
| **Measure the process after a bounded amount of input, and close connections until the memory is back** | Chosen. It needs no list to be complete, because every row follows from a read and ends with the connection. |

Only the last was built.

## The design

All three ports and the proxy read through one wrapper of the socket, below TLS. A read counts 512 KiB plus 1,024 times its
length. That is an upper estimate, and only decides when to measure: once half of the distance to the last threshold is used.
One poll of a gRPC connection reads no more than each core could expand at that factor.

1. With less than a quarter of the headroom left, the excess connections are closed as before, and now also those that have had over
   256 requests in progress. This is the only heuristic. It spares ordinary clients in the case that ordinary libraries can cause.
2. With less than an eighth left, all connections are closed, and new ones too until the memory is back. Replication is not affected.
3. If that takes 5 s, longer than the allocator's decay, the connections did not hold the memory. The ports open again, so that clients
   can delete data, and the threshold moves to an eighth of the headroom above that usage. It moves back as the usage falls.

Moving the threshold at once, without the 5 s, was rejected: freed pages count as used until they decay, so a client that reconnects
would raise it step by step to the limit. Closing is not graceful, because a client can ignore GOAWAY. Closing the largest connections one
at a time would need the same 3 s after each to see the effect.

This replaces the check of the memory in each poll of each connection, and its channel. The charge for unsent errors stays: it closes
the one connection that does not read long before the node is short of memory.

**A wrong guess.** The first version measured again only when the allowance was used. The tests lower the limit of a running node, which
then still had an allowance of gigabytes, and aborted. Data or another process can do the same. The allowance is now handed out in parts of
32 MiB, and checked before each against the budget's sample, which is at most 10 ms old.

## Results

All figures are from the test profile, on four loaded cores of a 32-core virtual machine, with an `RLIMIT_DATA` of 1 GiB.

| Input to a full node | Before | After, in two runs |
|---|---|---|
| 240 connections with one burst of 5,000 calls | Abort after 78 | No abort; `VmData` at most 935 MiB, read every 20 connections |
| 240 unread connections, in eight variants | Four variants abort | None; at most 965 MiB |

`idle_connections_that_had_a_burst_are_closed_before_the_others` and `incomplete_headers_stay_within_the_resource_limit` both end
the old build's node. The check took 0.5% of the node's profile (4,000 samples) with sequential HTTP queries of 2 kB, all of it in the
measurement. The CPU time per query varied too much to compare: 1.24 to 1.76 ms before, and 1.13 to 1.75 ms after.

A proxy with an `RLIMIT_DATA` of 128 MiB got 256 incomplete HTTP/1 heads of 400 kB. The old build aborted, and the new one answered 6 s later.

**What remains.** A client that can connect can still cause the closure of the others' connections on a nearly full node. A node that has less than
an eighth of the headroom without any connection has no complete protection.

## Streams that outlived their connection

A tester then aborted nodes and proxies through HTTP/2 on the HTTP port, with 800 connections of 200 requests each; 0.3.0 aborts too. That port spawns a task for each
stream, and those tasks still started after their connection was evicted. Ending them with it was not enough (two of two runs aborted), because no socket is read while they start, so nothing was measured. Each start
now counts toward the next measurement too, and three of three runs survived. Only the cancellation has a regression test, and the proxy was not run again. Ordinary load on a full node never closed all connections.
