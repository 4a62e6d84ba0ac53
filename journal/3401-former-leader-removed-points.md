# 3401: A former catalog leader removed recovery points

**Found by** an independent test of backups, and by a code review.

**How it showed.** The catalog leader was paused. The other nodes acknowledged `stop` for one prefix, and a longer retention for another. The resumed node
then removed 13 of 14 and 17 of 17 points. A leader whose peers were paused went on removing points.

**Cause.** The jobs follow the local `is_leader` and the local copy of the policy. Neither changes until the node hears from a majority.

**Fix.** `remove_records` takes a confirmation that it calls before each request. The expiry's is a linearizable read of the catalog, which must have the
job's policy and the same state of its collection. The expiry also confirms before it reserves the prefix, removes files, or releases the prefix. The
jobs were the only users of the catalog's `is_leader` with an effect outside the cluster.

A leader's lease would need no round trip, but it depends on clocks, and a pause can follow its check as well. The read costs three or four round trips in each
of the 24 passes of a retention period.

**What remains.** A request that was confirmed just before a `stop` can still execute. It removes only points that had expired under the policy of that moment.

**Test.** `catalog_leader_without_a_majority_removes_no_point`. It fails on the binary of 0.4.0.
