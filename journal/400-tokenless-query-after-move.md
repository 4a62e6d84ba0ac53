# 400: A query without a token was stale after a move

**Found by.** The independent test of histories.

**Symptom.** A query by id, a large batch or a query of many tenants returned deleted items and missed acknowledged
ones.

**Cause.** All reads of a request share a session. A moved tenant's response has old positions of other shards,
which turned the request's next read into a session read with 2 s of permitted staleness.

**Fix.** A request that brings no position sends no token with any of its reads. Sending only the caller's
positions, as first proposed, would let the second read of a request with a token be older than its first.

**Cost.** One ReadIndex for each further read of such a request.

**Tests.** `response_token_weakens_later_reads_only_if_the_caller_sent_a_position`.
