# 695: Two outages fired no critical alert

**Found by** the independent test of the operator's tools.

**Causes.** A leader without a majority does not step down, so it kept exporting its leadership. And the alerts of a
shard summed series that only its own nodes export, which gives no result when all of them are down.

**Fix.** Both leadership gauges require a serving replica. The status that the planner reads is unchanged. Every node
exports `raftvec_shard_voters` for every shard, and `RaftvecShardRefusesWrites` fires for one without replica series.

**Cost.** One series for each shard on each node.

**Test.** `test_lone_catalog_leader_fires_the_alerts_of_the_catalog_and_of_a_remote_shard` gives a real node's metrics to
`promtool`.
