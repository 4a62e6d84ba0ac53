# 029: Mapped loading

## Problem

A restore of 3,000,000 x 128-d should take about 0.35 s. It took 4 to 9 s, mostly in page zeroing,
because files were copied into anonymous memory so that a damaged disk could not change verified
bytes (journal 007).

Journals 029 to 031 use an otherwise idle 8-core AMD EPYC virtual machine with 32 GB, Linux 7.3 and
ext4. Restore and replay are pinned to 4 cores. The host is shared, and runs vary by up to 2x.

## Roofline

Touching 512 MiB of new huge pages took 2.15 s on one thread and 0.63 s on four; with 4 KiB pages,
0.86 and 0.28 s. The guest reports free pages to the host, which is the likely cause. A copy of
2.4 GB cannot meet the goal. Hashing 2 GiB that is already mapped takes at most 50 ms.

## Options

[experiments/file-loading](../experiments/file-loading), 512 files of 4 MiB, three alternating runs.
The last column is a dependent random read of 512 bytes afterwards, as in reranking.

| Method | Size of the writes that created the files | Load and hash | Random read, ns |
|---|---|---|---|
| Read into huge pages | any | 4 to 7 s | 459 to 565 |
| Map | 4 KiB | 482, 277, 292 ms | 609, 697, 714 |
| Map and lock | 4 KiB | 578, 624, 648 ms | 634, 698, 627 |
| Map | 1 MiB | 170, 189, 191 ms | 671, 752, 745 |
| Map and lock | 1 MiB | 331, 351, 305 ms | 670, 676, 815 |
| Map | 2 MiB | 45, 57, 53 ms | 474, 527, 551 |
| Map and lock | 2 MiB | 58, 66, 56 ms | 545, 472, 564 |

We expected to trade time to serve against query speed. The trade-off exists only while the page
cache holds small pages. Aligned 2 MiB writes leave huge pages there, so saves now use them.
Downloads were not changed here.

## Decision

Map, lock, take a read lease, verify, and serve. A thread then copies each file into anonymous huge
pages and moves the copy over the mapping with `mremap`. If a lock or lease is refused, the file is
read as before; that includes most files of an unprivileged process with the default memlock limit.

- **Plain mapping** loses because eviction, overwriting and truncation all reach queries.
- **Never relocating** would be fastest, but keeps a descriptor for each file, and makes the limit
  below permanent.
- **Relocating at once** would spend several seconds of CPU just when the replica catches up. It is
  paced at 5% of a core, which moved 107 MiB in its first 3 s, so a shard takes a minute or more. A
  file for which a writer waits is moved at the next 50 ms poll.

**Limit.** The kernel revokes a lease after a writer has waited 45 s. If the process is stopped for
that long while a mapped file is overwritten, it aborts when it resumes, but the abort races with
readers. In 15 trials on real processes it aborted before any answer.

Downloaded files are verified again. Their pages are not locked between download and load, so
skipping that is not safe, and it would save about 50 ms.

## Restore

`measure_shard`, linked graph, warm page cache, a new process for each run.

| State | Seconds |
|---|---|
| Copying | 9.22, 5.22, 4.33 |
| Mapping, alternating with the above; the index still copies its part | 0.82, 0.82, 0.75 |
| The same, with files from 2 MiB writes: no visible gain beside that copy | 1.80, 0.81, 0.96 |
| Index used in place, and less new memory in the store | 0.27, 0.30, 0.39, 0.26 |
| The same after 3,000,000 operations (3,051 MiB, compacted segments, deltas) | 0.52, 0.43, 0.52 |

The fourth row combines changes that were not timed apart. The store's are: no item-to-vector array
where the two row numbers are equal (24 MB), and an id map built from 8 segments at a time instead of
from a buffer of all slots. After churn the goal is missed: page zeroing is 32% of the samples,
hashing 17% and liveness lookups 11%. Storing the id map would remove 54 MB of that new memory.

With a cold guest cache, the last snapshot restored in 3.82, 3.77 and 4.70 s. Four `cat` processes
read it in 5.71, 2.38 and 3.26 s, in alternation. So a cold cache adds 0.6x, 1.4x and 1.3x the read
time, against a goal of 1.3x. The host's cache was not controlled. More reading threads were not tried.

## A large replica

2,700,000 items with two generations of 768-d make a 21.3 GB snapshot; the disk had 24 GB free, so
40 GB was not run. The graphs were allocated but not linked. One run, except for the warm restores.

| Step | Result |
|---|---|
| First save | 67 s; resident memory rises by 0.2% |
| Five rounds of 10,000 operations and a save | 0.99 s in all; rows written are 1.28x the upserted vectors |
| Warm restore | 3.45, 0.94, 0.95 s |
| Cold restore | 16.8 s, against 11.1 s to read the files |
| Peak resident memory of a restore | 1.34x the raw vectors |
