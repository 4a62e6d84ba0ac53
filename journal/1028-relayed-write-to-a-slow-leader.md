# 1028: A refused write had an unknown outcome if its leader was slow

**Found by** `edit_that_exceeds_the_memory_or_its_limit_is_refused_before_it_uses_any`, which twice got `OUTCOME_UNKNOWN` instead of
`MEMORY_FULL` on a loaded machine. With twelve copies of the test on two cores, 32 of 36 runs failed.

**Wrong guess.** That the wait of [687](687-denial-during-a-hedge.md) had expired. Some runs failed in about 30 s, set-up included.

**Cause**, from the code. A leader that plans a large edit sends no response meanwhile, so after 2 s the client asks a follower to pass the write on
([683](683-proxy-cut-off-from-the-leader.md)). The follower gave up after 5 s, which left that attempt unresolved for good.

**Fix.** The follower waits for as long as the leader answers pings. Then 12 of 12 runs passed in the same way, although the rest of the machine was less busy.

**Test.** The same test, which shows the bug only under such a load.
