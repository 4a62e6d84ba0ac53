# 1124: Unread unary reads were charged a fraction of their memory

**Found by** the independent test of memory limits. 37,200 unread small responses on one gRPC connection aborted a full node.

**Cause.** A response counted twice its encoding, but its HTTP/2 stream and tonic's buffer take about 10 KB.

**Fix.** It counts 12 KiB more.

**Not covered.** Unread responses to writes and `Admin` calls, which must not be refused after their effect. To reserve before
the call would let stalled readers block deletes.

**Test.** `unread_unary_reads_stay_within_the_limit`.
