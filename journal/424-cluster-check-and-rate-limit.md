# 424: The proxy's cluster check used up a tenant key's rate limit

**Found by.** The independent test of the router's fixes.

**Symptom.** At 70% of `max_requests_per_s`, most keyed writes through the proxy got 429, and all at a limit of 1.

**Cause.** Since journal 401, each attempt fetched the topology first. That took the request that the write needed.

**Fix.** A ping, which is not counted, reports the cluster id. The topology is fetched only if that id is missing or
different. Caching the check would have left a period in which a write could reach another cluster.

**Cost.** None. With nodes before 0.3.0 the bug remains, so upgrade the nodes before the proxies.

**Tests.** `forwarded_write_makes_no_rate_limited_topology_call`.
