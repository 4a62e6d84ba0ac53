# 707: A proxy's keyed write was abandoned after 10 s

**Found by** the independent test of the clients.

**Symptom.** A tenant key's keyed delete by filter, which needed 15 s, failed through a proxy despite
`timeout=60`.

**Cause.** The proxy leaves such a write to a node's router, which used its default timeout.

**Fix.** `WriteRequest.timeout_ms` carries the remaining time, as `ReadRequest.timeout_ms` does. Older nodes
ignore it.

**Cost.** None.

**Test.** `forwarded_write_has_the_timeout_of_its_caller`.
