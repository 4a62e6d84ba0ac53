# 199: Production size with little memory

## Method

`raftvec-bench scale --dimension 768` against separate AMD EPYC virtual machines with TLS. A reboot is
`SIGKILL`, dropping the page cache and 10 s of waiting; the host's cache was not controlled. Another process
occupied all memory above the limit. [Sizing](../docs/guides/sizing.md#768-dimensions) has the results.

In the single-shard run two nodes stayed on 0.1.0, and the third changed its version and limit between
outages, on the same files. Busy cores are those of the whole process, from 15 to 30 s after it served.

## The index was in memory twice

With 1.5 kB per item the node served after 4.8 s, and 14 s later the kernel ran out of memory. A restored
index searches its files while it copies them, and a file is released only when all tenants with a section
in it are done. The peak is therefore almost twice the codes.

| Option | Outcome |
|---|---|
| Unlock each block after its copy | Searches may still read it, and it frees nothing on a node that cannot lock memory. |
| Never search the files | Costs every node 4 to 5 s of page faults before it serves. |
| Copy during the restore if the files do not fit twice | Chosen. The reservation is per process, because replicas restore in parallel. |

An empty disk failed in the same way, because a download preloads the index files and keeps them until the
restore ends. It now does so only if they fit twice.

No test had found either: at their sizes the index is smaller than the memory budget's headroom.

## Not done

- The latency after a fast restart. Three of four had a p99 of 320 to 530 ms, and two refused 7 and 17
  queries as `OVERLOADED`. The cause is not known. The candidates are reranks from a cold page cache and
  the page faults of the index's copy, which the slower restart finishes before it serves.
- An empty disk at 1.5 kB per item after the second fix. It ran once, on three nodes with 1.75 kB or more.
- Two seconds after a reboot with little memory. The copy is bound by page faults, so the table would have
  to use the loaded bytes for good instead of copying them.
- 0.6 kB per item. The 8-bit codes alone are 0.77 kB.
- Two generations in 40 GB: the machines had 24 GB of disk.
- Recomputing codes on an empty disk instead of fetching them. They are 18% of the bytes at 768 dimensions.
