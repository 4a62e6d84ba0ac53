# 1880: The memory of transfers

## Problem

A node with an `RLIMIT_DATA` of 512 MiB returned with an empty disk to 12 shards (80,000 rows of 768 dimensions, 3 KB payloads on disk).
It aborted within 2 s, or came up and refused writes. With its disk intact it served the same data.

The failed allocations were blocks, so the first guess was the blocks in flight. Sampling `/proc/PID/status` every 50 ms showed otherwise:
at 0.22 s the node had 135 threads, 341 MiB of `VmData` and 17 MiB resident. Each download verifies and opens 16 files of each of its queues at once, each on a
blocking thread, and tokio starts up to 512. A resource limit counts each 2 MiB stack in full, until the thread has been idle for 10 s.

## Changes

| Use | Before | Now |
|---|---|---|
| Blocking threads of the bulk runtime | 512 | One for each 64 MiB of the limit, from 4 to 512 |
| Received blocks | 96 MiB for each download | A 32nd of the limit for the node |
| A donor's responses | 16 MiB for each receiver, because a read's permit ended before its response was sent | A 32nd of the limit, and the same for optional copies |
| Preloads | Each compared one sample with its own length, before it waited for a thread | Each reserves its length on its thread |
| A copied file under 2 MiB | A mapping of 2 MiB | Its length |

A block reserves its memory after its path has admitted it. Before that, the queued blocks of a paused download or a silent donor would hold the whole share.
Nothing that holds memory waits for more, and the least share is four blocks, so a transfer always advances.

The shares are fixed at the start. Following the measured limit would take the sampler's lock on low-priority threads for each block, and requests take that lock too.
Reserving blocks in the data pool was rejected, because a full node could then neither repair a file nor send one. At 32 GiB the threads are as before, and the share is 1 GiB.

## Results

Three nodes shared four cores of a 32-core virtual machine, beside compilers, with their data in tmpfs. Each build made three empty returns, the last with a donor's restart.
The new build had the first four changes, which were not measured separately.

| Build | Peak `VmData`, MiB | Next write |
|---|---|---|
| Old | 488, 476, 478 | Refused each time |
| New | 245, 263, 220 | Accepted each time |

The speed was not compared: the builds had different profiles.

## Mapped files under `RLIMIT_DATA`

In those samples `VmLck` grew while the limit did not shrink. A read-only mapping is no data, but its relocation makes it data, and aborts if it cannot.
A full node under 1 GiB restarted with 528 MiB mapped, grew from 5,540 items to 9,320, and aborted about 30 s later. The meter now deducts `VmLck` from that limit.
The same node then grew from 5,520 items to 5,920, and relocated its files.

## Open

With 200 shards and 24 MB of data under 512 MiB, a restart with an intact disk reached 159 threads and aborted (`tests/known_issues/restart_of_many_shards_exceeds_rlimit.py`).
Empty returns survived, with up to 100 threads, but then refused writes. These are probably the main runtime's blocking threads, one for each replica that loads or saves.
They got no fixed bound, because some of them wait for others, as a replay does for a save.
