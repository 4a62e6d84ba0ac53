# 3041: A proxy renewed no view

**Found by** an independent test of the renewal of views, whose regression it is.

**Symptom.** Through a proxy, a batch of 7 s that returned to a written shard got 429 after five attempts. Through a node, and through a proxy of 0.4.0, it got 200.

**Cause.** The renewals run in a spawned task. The proxy's connector takes the caller's key from a task-local value, which that task lacks, and the renewals discard their errors.
The fix's own tests used a mock connector.

**Fix.** `NodeConnector::bind_to_request` gives the task the connector of the request's key. The other spawned read, in `layout_refresh.rs`, serves only requests that are restricted to one node.

**Cost.** Through a proxy, renewals count against the key's `max_requests_per_s`: five a second for each shard, for requests of over 200 ms.

**Tests.** The tester's script passes on real processes. `bound_connector_keeps_the_key_after_the_request_scope` covers only the proxy's half, so no test in CI fails if the renewals stop using it.
