# 1020: The fault workload sent no HTTP reads

**Found by** the independent test of recorded histories: after a move, an HTTP query without a token returned deleted
items. The fault workload used only gRPC, where each request is one read, so it could not see that.

**Change.** After each write, the client of a moving tenant reads it through one of 16 HTTP routes or request forms, on a
random node and without a token, and compares the ids and payloads, or the count, with its model. The request permits an
hour of staleness, which must have no effect without a token.

**Tests.** `http_reads_during_moves_break_no_promise_under_faults` runs that under faults. The mutation `ReuseResponseToken`
puts the bug back. Whether a random run meets it depends on races, so `http_read_that_reuses_a_response_token_is_caught` gives
the same checker a fixed case: a split tenant, read through a node that can call the others but receives no entries. A first
version isolated the node, which then could not forward any read either. A second began with linearizable
reads, after which the router avoided its own replica, and 2 of 12 runs missed the bug. With the query by id first, 36 of 36 caught it.
