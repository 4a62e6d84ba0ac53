# 531: Concurrent query batches aborted a node

**Found by** the independent test of search, with 32 batches of 60 MB of results under an `RLIMIT_DATA` of 1 GiB.

**Cause.** Each search is a small read, which even a full node admits. Its reservation ended with the search, but the
batch kept the result.

**Fix.** Each result holds a reservation from the end of its search until the batch writes its JSON.

**Cost.** Concurrent large batches get 429, possibly all of them. While they exhaust the memory, small reads can too.

**Test.** `results_of_concurrent_query_batches_stay_within_the_limit`.
