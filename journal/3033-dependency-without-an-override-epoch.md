# 3033: A replica that missed `force-rejoin` accepted the token of a tenant that had moved since

An independent test of the history fixes repeated the case of journal 3111 with a move after the override. The cut-off replica of the former shard returned the item that the session had deleted, in 2 of 2 runs.

**Cause.** The token named the former shard only as a dependency, which the new shard adds, and which had a log index without an epoch.

**Fix.** The new shard does not know the former one's epoch, but every override raises the layout epoch of all shards. A dependency carries that, in `SessionToken.layout_epochs`, and a replica with a lower one reads
linearizably. Storing each source's epoch in the move's record would be exact, and would change the state and the protocol of moves.

**Cost.** Nothing in a collection that was never overridden. A shard that is added after an override may have no layout epoch, and then reads linearizably for the sessions that depend on it.

**Test.** `replica_that_missed_an_override_refuses_the_token_of_a_tenant_that_moved_later`.
