# 2262: The memory of read replicas

**Problem.** On 144 machines, two writes got `MEMORY_FULL` from a follower whose node probably held a read replica (journal 2101). The planner counted each replica's present size, and a node lost its read replicas only at 99% of its growth limit.

## A download's peak

I first suspected the backfill, but it adds only about 1% of a shard's vectors each minute, and only two writes failed. A short peak fits better. That was not confirmed on those machines.

A node with a voter of 250,000 rows received a read replica of 400,000, both of 128 dimensions with graphs. The figures are its peak usage in percent of its growth limit, from one run each. It ended at 54 to 69%.

| Growth limit, MiB | 696 | 776 | 856 | 936 | 1,056 |
|---|---|---|---|---|---|
| Before | 95 | 86 | 89 | 80 | 72 |
| After | 73 | 86 | 85 | 80 | 79 |

No write failed in these runs. Without the voter and with 576 MiB, the old peak was 103%. A download preloaded its files if the index fitted twice into all the available memory, and then preloaded rows on top of that.
It now counts the index twice and a quarter of the row files, for the items, and stays below 90%. So does the restore's second copy of an index.

Reserving that peak in the planner was rejected. It is optional, and about half of a replica's memory.

## The planner

| Rule | Rejected | Why |
|---|---|---|
| An optional replica leaves room for the backfills of all replicas on its node, up to an eighth of each. | The whole backfill | At 20,000 rows/s it takes two hours, and an eighth of the rows about 15 minutes. By the sizes of journal 2060, a slice of 3.9 M rows beside a mean voter is near the limit already, so the busiest shards would get hardly any read replica. |
| A node above 90% for 3 s loses one read replica at a time, and receives only repairs for ten minutes. | At the first report | A save or a load could cost a replica that has just been copied. |

Cached vectors leave at 75%, so usage above 90% is what the node cannot release. Both rules are tested in the planner's model. On real processes, a voter that grew by payloads displaced the read replica at 83%, through the earlier rule for overcommitted nodes.
