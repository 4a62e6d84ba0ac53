# 880: A deleted collection's write ids were incomplete or lost

**Found by** the independent test of the core.

**Symptom.** With three replicas, keyed retries deleted items of a recreated collection: after a voter that
had missed the writes was briefly cut off, or after each disk had been replaced in turn. Journal 705
covered only replacements after the re-creation. Removing the former voters lost the ids too.

**Cause.** A node took any one voter's set for complete, and cached it. Nothing repaired the files of a
collection that had no successor yet.

**Fix.** Each file records its coverage. A merged set is complete if it includes a complete one, the sets of
all voters, or those of enough voters to intersect every majority, before and after a pending move. In
the last case a voter counts only if it was serving, since its disk may otherwise be old. Anything less is
`UNAVAILABLE` while a holder is unreachable. The former voters, the catalog's members and the successor's
nodes each save the complete set, and replace a missing or unreadable file.

**Rejected.** A copy on every node: its cost grows with the product of shards and nodes.

**Cost.** One more file for each deleted shard on each holder. Keyed writes get 503 where they used
an incomplete set.

**Remaining.** Readiness does not wait for the copies. If all holders answer and none has the ids, as after
the loss of a single replica's disk before the deletion, retries are not recognized.

**Tests.** `isolated_voter_that_missed_writes_never_reports_only_its_own_ids`,
`ids_survive_the_replacement_of_each_disk`, `ids_survive_the_removal_of_all_voters`.
