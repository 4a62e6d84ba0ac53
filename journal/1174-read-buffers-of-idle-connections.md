# 1174: The read buffers of a connection pool aborted a full node

**Found by** the independent test of memory limits. A full node with an `RLIMIT_DATA` of 1 GiB accepted about 4,400 HTTP/1
connections, and aborted after 3,300 of them had each sent a query of 30 KB.

**Cause.** Journal 1172 checked the memory only at accept. hyper's read buffer grows with a request, and stays while the
connection is idle.

**Fix.** A connection that a port accepts beyond its guaranteed number is *excess*. While one exists, each poll of a connection's
task checks the memory, and closes all excess connections once three quarters of the headroom are used. The node of the
measurement now reaches 938 MiB and falls to 790.

**Rejected.** To count the worst case at accept, about 500 KB for HTTP/1, would refuse pools on a node with free memory, and
miss connections that opened before the node became full. A smaller `max_buf_size` would refuse request heads that 0.2.0 accepts.
`Connection: close` does nothing for HTTP/2.

**Cost.** In that state, requests in progress on excess connections fail, and a write among them has an unknown outcome, even
if something else took the memory. While an excess connection exists, each poll takes the sampler's lock. Throughput was not measured.

**Limit.** The buffers of the guaranteed connections are still not reserved. With queries of 2 MB on each, that node reached 906 MiB.

**Test.** `read_buffers_of_idle_connections_stay_within_the_resource_limit`, `excess_connections_leave_a_quarter_of_the_headroom`.
