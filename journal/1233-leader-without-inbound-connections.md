# 1233: A leader without inbound connections keeps leading (open)

**Found by** the independent test of clients.

**Symptom.** All traffic to a leader's peer and gRPC ports is held, and its own connections work. While clients also sent queries, which succeeded,
every write to its shard got 503 until the fault ended after 30 to 40 s. Without queries, the leader changed after 10 to 16 s, so a first script that only wrote
did not show the bug. Nothing was lost.

**Cause, from reading.** Replication uses the leader's outbound connections, so no election starts, and no follower can pass a write on to it.

**Not fixed.** No fix was tried. The fault model lets a partition in one direction cost availability.

**Expected failure.** `clients/leader_without_inbound_connections_stops_writes.py`.

Fixed later: [1365](1365-leader-that-receives-no-request.md).
