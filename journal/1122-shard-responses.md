# 1122: The responses of shards waited for their merge without a reservation

**Found by** the independent test of memory limits. 64 concurrent scrolls of 10 MB on 64 shards aborted a full node.

**Cause.** A shard's response was small, so its share admitted it at any usage, and its reservation ended when the
shard returned it. The router then kept it until the last shard had answered.

**Fix.** The router reserves each response until the merge.

**Cost.** Concurrent large reads get `OVERLOADED` earlier, and can all fail if they compete.

**Test.** `responses_of_many_shards_stay_within_the_limit`.
