# 687: A denied write had an unknown outcome while its hedge ran

**Found by** CI on a loaded machine: `client_is_limited_to_the_role_and_tenants_of_its_key` got `OUTCOME_UNKNOWN`.

**Cause.** A refusal that the shard has not recorded proves nothing about another running attempt. The client waited for
that attempt only after a full disk or full memory.

**Fix.** It also waits after a refusal of the API key. It waits for half of the remaining timeout, at most 30 s, instead
of 1 s: the test of journal 686 still failed when a follower took longer.

**Cost.** Such a refusal arrives that much later if a follower stops during its hedge.

**Tests.** `refused_write_waits_for_a_hedge_that_takes_seconds`, `denied_write_waits_for_its_hedge`.
