# 045: Query latency during transfers, and the peer transport

## Problem

Query p99 was 51 to 198 ms in many loaded `empty-disk` and `backlog` runs (026, 037), and `rack`
failed above 250 Mbit/s (036). Neither cause had been isolated.

Figures are from 8-core AMD EPYC virtual machines with 32 GB and ext4, and release builds without
LTO, unless another machine is named.

## Cause

Each query's latency was plotted against time, beside a `perf record` of `sched_switch` and
`sched_waking` with stacks. The load was `empty-disk` with all processes sharing the 8 cores.

| Suspect | Evidence | Verdict |
|---|---|---|
| Run queues | In 1.4 s of download, the receiver's runtime threads ran for 3.7 s and waited for a core for 9.3 s. Each donor's ran for 1.6 s and waited for 3.4 s, with a p99 of 7 ms for one wakeup. The load generator was up to 27 ms late too. | The cause |
| Log fsync behind snapshot writes | The donors' log writers waited up to 41 ms at a time. They still wait 30 ms after the fix below, when queries are fast. | Delays writes only |
| The lock of the address space | Waits of up to 15 ms, on the receiver, while it maps files and serves nothing. | No |
| The returning replica's first queries | For 0.5 s its median was 30 ms, against 3 ms on the others. Zeroing new huge pages took 1.6 of its runtime's 2.3 CPU-seconds in the 1.6 s that cover this and the restore. | A second, smaller cause, in some runs |

Blocks were read, encoded, sent and written by about a hundred possible threads of the runtime that
serves queries, at the same priority. A query is a chain of wakeups, and each waited behind them.
Linearizable queries have the longest chain: in the worst 250 ms their median was 25 ms, against
13 ms with a token. We had expected the fsync to be the cause, since write latency rose as well.

In `rack` at 1 Gbit/s, the three cores of the donors had no idle time for the whole transfer. A window
of 30 KB for each of 32 paths means about 4,000 requests and as many pings every second.

## Change

- **Frames instead of gRPC.** A peer call is a 13-byte header and a body on a long-lived connection.
  A body is written from the handler's buffer and read into the caller's. A plaintext preface
  separates these connections from the forwarded gRPC requests on the same port.
- **A runtime for bulk work,** whose threads have a nice value 5 higher. The preface names the traffic
  class, so the donor moves a bulk connection there before the TLS handshake.
- **Requests of 128 KiB or more have their own connection,** since frames are not interleaved as
  HTTP/2 frames were.
- **TCP keepalive and `TCP_USER_TIMEOUT`** replace HTTP/2 pings.

`SCHED_IDLE` was rejected without a measurement: donors that queries saturate would never finish the
transfer that relieves them. One gRPC stream for all calls was not built either. It would keep the
copies through protobuf, and the server could not choose a runtime before the handshake.

### The transport alone

[experiments/grpc-peer-transport](../experiments/grpc-peer-transport), both ends on 4 cores, three
alternating runs. Each cell is the CPU time of one call, in microseconds.

| Response, concurrent calls | gRPC | Frames |
|---|---|---|
| 64 bytes, 1 | 87, 118, 134 | 22, 21, 20 |
| 64 bytes, 16 | 88, 56, 49 | 15, 14, 15 |
| 32 KiB, 1 | 195, 170, 164 | 26, 23, 26 |
| 1 MiB, 8 | 437, 423, 420 | 325, 325, 325 |

### Transport and runtime together

`compare empty-disk --rows 1800000 --tenants 2000 --phase-s 5`, alternating, on 8 shared cores. The
runtime was not timed without the transport.

| Build | Query p99, ms | Slowest query, ms | Write p99, ms | Download, s |
|---|---|---|---|---|
| Before | 23, 39, 35 | 46, 74, 74 | 66, 86, 69 | 1.09, 1.25, 1.17 |
| After | 8, 12, 12 | 21, 24, 37 | 42, 38, 41 | 0.95, 1.38, 1.25 |

A wakeup on a donor's query runtime then had a p99 of 3 ms, as it has after the download.

## Download speed

`cargo run --release --example measure_download` moves 600 files of 4 MiB (2.52 GB) over loopback,
loads them, and then writes and syncs the same bytes from 16 threads, which is the roofline. Three
alternating runs, in seconds:

| Variant | Download to ext4 | Load | Synced writes | Download to tmpfs |
|---|---|---|---|---|
| 16 files at a time, 1 MiB blocks (kept) | 2.11, 1.68, 1.48 | 0.31, 0.33, 0.29 | 1.99, 1.90, 1.71 | 1.29, 1.19, 1.14 |
| 6 files at a time | 1.61, 2.63, 2.17 | 0.32, 0.34, 0.30 | 1.70, 2.02, 1.77 | 1.95, 1.41, 1.61 |
| 2 MiB blocks | 2.10, 1.57, 2.22 | 0.12, 0.07, 0.14 | 1.85, 1.79, 2.35 | 1.14, 1.05, 1.02 |

The download is at the disk's roofline. Fewer files at a time would shorten the disk's queue for the
log, but cost throughput.

**2 MiB blocks looked like a gain of 0.2 s,** because huge pages map faster. On the 32-core machine,
four alternating runs of plain synced writes of 1.68 GB took 2.13 to 2.56 s with 2 MiB writes and
1.04 to 1.12 s with 1 MiB, with 7.6 against 1.2 CPU-seconds. That confirms 037, and blocks stay 1 MiB.

**Loading during the download** gains more, on any page size. A replica without a state maps, locks
and verifies each file as it completes, and the restore takes those bytes. Four alternating runs:

| | Download, s | Load afterwards, ms |
|---|---|---|
| Before | 2.16, 1.60, 1.44, 1.51 | 337, 305, 314, 321 |
| Preloading | 1.69, 1.50, 1.50, 1.58 | 4, 2, 3, 2 |

A replica that has a state does not preload, because it would hold two locked copies in memory.
Its local files are now verified in a separate queue; that change was not timed.
