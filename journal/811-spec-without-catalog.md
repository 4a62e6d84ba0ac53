# 811: LangChain searches timed out through the proxy without a catalog leader

**Found by.** The independent test of the clients.

**Symptom.** MMR and by-vector searches failed on a healthy shard.

**Cause.** They call `GET C`. The proxy asked each node for the catalog for 2 s before its fallback, and the client
waits for 5 s.

**Fix.** The fallback of `GET C` and `exists` starts after 2 s in total. If it has no answer, the lookup continues.

**Cost and limits.** Such a request still takes 2 s during the outage.

**Tests.** `slow_lookup_is_answered_by_the_fallback_or_continues`.
