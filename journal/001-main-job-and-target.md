# 001: The main job and its target

## Problem

The first user has 150 M vectors in 48 shards of three replicas. Building one shard's graph takes
about five hours there, and for those hours the shard is one failure from an outage. So the job
is not "search fast". It is: keep answering, with writes arriving, while replicas die and return.

## Which number to optimize

| Candidate | Why not, or why |
|---|---|
| Snapshot load time | Leaves out replay, which is what grows with the outage. |
| Time until `/readyz` | A node can say ready and then answer slowly or from old data. |
| Time until the graph is complete | Penalizes a design that answers correctly before that. |
| **Time to serve** | Process start until the replica has a durable, complete copy, may vote, and answers a query that must see every earlier write. This is when the shard regains its redundancy. |

Time to serve alone could be met by serving with full scans. A run therefore counts only with
recall of 0.95, query p99 under 50 ms with a third of the queries forced onto the returning
replica, and no broken promise. Time to full speed is reported beside it.

The second number is queries per CPU-second at recall 0.95, through the real client. When a
replica dies the other two take its load, so spare CPU is what holds p99.

## Targets and rooflines

For 3 M x 128-d, from earlier research (Qdrant 1.18.3 on a busy machine; to be measured again):

| Scenario | Qdrant | Target | What the hardware allows |
|---|---|---|---|
| Restart, disk intact | 12 s | 10x | 2.4 GB verified at memory speed on 4 cores: about 0.1 s |
| Empty disk | 98-111 s | 15x | 2.4 GB at a disk write rate of 0.7 GB/s: 3.4 s |
| 1 M operations behind | 187 s | 50x | 0.5 GB of log written and copied: about 1 s |
| Query CPU | 750-790 µs | 10x | 9 µs of memory reads, plus the RPC |

The gap between the last two columns and the first has one cause: where applying a log entry
means inserting into a graph, replay runs at about 1,000 operations/s per core, against over
1 M/s for copying the row. That decides the architecture (004).

## Order of work

1. A whole, plain version on the final structure, tagged `baseline`, so that every later gain is
   measured against something that already keeps the promises.
2. Faults. A recovery path that is fast and wrong is worse than a slow one.
3. Time to serve, then query CPU.
