# 803: A token of another collection made only the first read linearizable

**Found by.** The independent tests of the clients and of the core.

**Symptom.** After a move, a query by id with such a token returned deleted items.

**Cause.** The first response replaced the token, and its old dependency position weakened the request's second read.

**Fix.** An HTTP request remembers the UUID of the caller's token, and sends no token while it has one of another UUID.

**Cost and limits.** All reads of such a request are linearizable.

**Tests.** A new case of `response_token_weakens_later_reads_only_if_the_caller_sent_a_position`.
