# 414: A large error token lost its positions

**Found by.** The independent test of histories.

**Symptom.** With a tenant on 256 shards, a session got `NOT_FOUND` for an item and then read it.

**Cause.** A gRPC status clears a token above 1,500 bytes, and the router's merges and the session ignored the empty
token.

**Fix.** The merges keep the empty token, and the client replaces it by that of a linearizable description. If that
fails, the session's next read is linearizable. Only clearing the session would let the next response's dependencies
restore old positions.

**Cost.** One read, with a timeout of its own, for each such error.

**Tests.** `truncated_error_token_is_replaced_by_current_positions`.

The first fix left out direct gRPC clients that only merge tokens: 6 of 12 of their reads were still stale. The
truncated token now has the UUID of no collection, so a read that includes it is linearizable
(`token_that_exceeds_the_headers_loses_all_positions`). Such a client has no position for the error's shard. If its
next read is on another shard, that response's dependencies can still give it an old one.
