# 528: Proxies with many keys exhausted a node's streams

**Found by** the independent test of the clients. Four proxies with 2,500 keys got 429 after 8,192 writes.

**Cause.** A proxy opens a stream for each key and node, and a refused stream failed the call.

**Fix.** A call that has not started because its stream was refused for overload is sent as a unary call.

**Cost.** One more round trip for such a call. A request on a stream stays decoded until its response.

**Test.** `client_makes_unary_calls_while_the_node_has_no_free_stream`.
