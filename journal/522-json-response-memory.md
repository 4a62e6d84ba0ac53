# 522: JSON responses were not charged to the memory budget

**Found by** the independent test of the clients. Four concurrent retrieves aborted a node, and eight a proxy.

**Cause.** The only reservation ended with the projection. The JSON text, and responses received from other nodes, had
none.

**Fix.** JSON is written in chunks, each with a reservation that its `Bytes` own until they are sent. A node or proxy
reserves for a unary response when its length prefix arrives.

jemalloc keeps freed addresses mapped, and `RLIMIT_DATA` counts them, so a burst that no longer aborts would still
lower the limit for good. A process that starts under such a limit now sets `retain:false`. Other processes do not,
because it can exhaust `vm.max_map_count`.

Sixty-four retrieves still aborted a full node under `RLIMIT_DATA`, which also counts the stacks of the threads that
they start. The budget now leaves 8 MiB of such a limit for each core, at most a sixth, which is lost to data.

**Cost.** Concurrent large reads get 429 sooner than strictly necessary, since an unsent response counts both as usage
and as a reservation.

**Test.** `unread_json_responses_stay_within_the_limit`.
