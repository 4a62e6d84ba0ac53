# 1023: A backup waited for one unresponsive node once for each shard

**Found by** the independent test of the operator's tools: with 48 shards and a paused node, a backup had not ended after 100 s.

**Cause.** A failure excluded one shard's replica, and each new attempt met the same node for the next shard.

**Fix.** A node that has failed is the last choice of every shard. It is not excluded, since the failure may concern one replica.

**Cost.** After a failure, the node's other shards copy their graph files again from another replica.

**Test.** `failed_node_is_the_last_choice_of_the_other_shards`.
