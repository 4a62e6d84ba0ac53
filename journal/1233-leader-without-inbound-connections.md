# 1233: A leader without inbound connections keeps leading (open)

**Found by** the independent test of clients.

**Symptom.** All traffic to a leader's peer and gRPC ports is held, and its own connections work. Every write to its shard got 503 for the 40 s of the
fault in three runs. In four others, writes resumed sooner, after 16 s in the one that was timed. Queries succeeded, and nothing was lost.

**Cause, from reading.** Replication uses the leader's outbound connections, so no election starts, and no follower can pass a write on to it.

**Not fixed.** No fix was tried. The fault model lets a partition in one direction cost availability.

**Expected failure.** `clients/leader_without_inbound_connections_stops_writes.py`.
