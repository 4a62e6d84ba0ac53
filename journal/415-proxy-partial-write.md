# 415: The proxy dropped the details of a partly applied write

**Found by.** The independent test of clients.

**Symptom.** The 504 came after 3.5 s, without a token or unfinished shards.

**Cause.** The proxy retried the final answer of the node to which it had forwarded a keyed write, and kept only its
message.

**Fix.** An unknown outcome that has a token is returned as it is.

**Cost.** None.

**Tests.** `forwarded_write_that_applies_partly_keeps_its_token_and_unfinished_shards`.
