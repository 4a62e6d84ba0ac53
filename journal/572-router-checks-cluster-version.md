# An old leader added a float16 generation as float32

**Found by** the independent test of the operator's tools.

**Symptom.** At cluster version 1, with a leader of release 0.1.0, `generation add --float16`
succeeded and added a float32 generation. Other new operations got 400 instead of
`FAILED_PRECONDITION`.

**Cause.** Only a new leader checked an operation against the cluster version. The router checked
only filters, and the old leader dropped the unknown field.

**Fix.** The router makes the leader's check too. Before it refuses, it fetches the topology again.

**Cost.** One topology request for each such refusal.

**Test.** `operation_of_a_later_cluster_version_is_not_sent`.
