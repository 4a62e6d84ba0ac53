# 526: Stalled readers held memory without a timeout

**Found by** the independent test of the clients. Sixty unread scroll pages on a follower made all writes fail with
`MEMORY_FULL`.

**Cause.** A response had neither a reservation nor a timeout while it was sent.

**Fix.** Journal 522 has the reservation. `ConnectionMonitor` closes a connection on which a frame has been unsent for
60 s. A socket timeout would miss HTTP/2 clients that only withhold their window. HTTP now shares gRPC's accept loop,
since `axum_server` cannot close one connection.

**Cost.** A client must receive a gRPC message within 60 s. One stalled stream ends the others on its connection.

**Tests.** `unread_response_closes_its_connection`, `stream_times_out_only_while_its_data_is_unsent`.
