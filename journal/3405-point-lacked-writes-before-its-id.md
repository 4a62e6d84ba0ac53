# 3405: A recovery point lacked writes from before its id

**Found by** an independent test of backups, which followed the runbook's undo under 1,000 deletes a second.

**How it showed.** The undo revived three items that had been deleted on purpose. Their deletions were acknowledged up to 2 ms before the point's id, so they were
in neither the point nor the replay that starts at that id.

**Cause.** The id was read after the capture's response, and rounded up. That is an upper bound of the instant, which `--to-time` needs. The replay needs a lower bound.

| Option | Verdict |
|---|---|
| Store and print a second time | A new record format, and an operator can still use the wrong time. A stall between the two makes `--to-time` return an older state than it prints. |
| Make the id both bounds | Chosen |

If two rounds of a capture return the same log indexes, those were the commit indexes during the whole time between the rounds. The rounds now continue until a
whole millisecond has begun in that time, and it becomes the id. The proof does not depend on the pause of writes, nor on how long a round takes.

**Cost.** A point's pause of writes is up to 1 ms and one round longer. The writes to a collection with one shard, which never paused, now do so for each point.
Manual backups are unchanged.

**Test.** `point_has_exactly_the_writes_before_its_id`. It fails on the binary of 0.4.0.
