# 1172: Idle connections aborted a full node

**Found by** the measurements for journal 1171. 3,146 gRPC connections without a request aborted a full node under an
`RLIMIT_DATA` of 1 GiB.

**Cause.** Each has about 85 KiB of buffers, and only the file descriptors limited their number.

**Fix.** Once half of the headroom is used, a port closes new connections beyond a minimum number. Raft's connections are
exempt. A reservation for each connection would refuse ordinary connection pools on any full node.

**Cost.** In that state, a probe or an operator's command can be refused too. The node of the measurement accepted about 1,500 connections.

**Test.** `idle_connections_are_refused_before_they_exceed_the_resource_limit`.
