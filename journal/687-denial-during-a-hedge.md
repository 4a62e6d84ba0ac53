# 687: A denied write had an unknown outcome while its hedge ran

**Found by** CI on a loaded machine: `client_is_limited_to_the_role_and_tenants_of_its_key` got `OUTCOME_UNKNOWN`.

**Cause.** A refusal that the shard has not recorded proves nothing about another running attempt. The client waited for
that attempt only after a full disk or full memory.

**Fix.** It also waits, for up to 1 s, after a refusal of the API key.

**Test.** `denied_write_waits_for_its_hedge`.
