# 530: Slow downloads made a node with free memory refuse upserts

**Found by** the independent test of search. Twelve clients that each read 99 MiB at 1 MB/s caused 429 for upserts of
100 vectors, on a node without a configured limit. Release 0.2.0 accepted them.

**Cause.** The fix in 522 added unsent responses to the 1 GiB total of large requests. That total bounds a queue of
work, and has no relation to the free memory.

**Fix.** Large responses have their own counter. The sum of both counters must fit into the remaining memory, and the
1 GiB applies only to requests.

**Cost.** Unsent responses can take about half of the free memory. If they do, large requests still get 429. A large
reservation takes one more lock; not measured.

**Test.** `responses_share_the_memory_with_requests_but_not_the_request_total`.
