# 683: Writes failed while only the proxy was cut off from the leader

**Found by** the independent check of recorded histories. The leader kept its majority, so no successor came, and the
followers only pointed back at it.

**Fix.** After 2 s, a write names the leader that does not respond. A follower that still has this leader pings it, and
passes the write on once, with its route and write id unchanged.

Sending the write without a route was rejected: the node would route it again, to another collection of the same name
or with another layout. Relaying at once was rejected too: in an ordinary failover, the attempt would wait for the failed
node on the very follower that is about to lead.

**Cost.** Each write takes 2 s during such a partition.

**Test.** `follower_passes_a_write_on_to_a_leader_that_the_client_cannot_reach`.
