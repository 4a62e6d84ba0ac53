# 525: A restore took the live shard's nodes past their limit

**Found by** the independent test of the operator's tools. After a restore beside the live collection, two nodes used
968 MiB of 900.

**Cause.** Only the node that received the upload checked its memory.

**Fix.** Before the first upload, the command compares each voter's available memory with the sum of its shards. Only
the command knows all their sizes. A node that is overfilled all the same leaves payloads on disk when it loads a
snapshot (journal 521).

**Cost.** One cluster status for each restore. It is a check and no reservation, so concurrent restores can still pass
the growth limit.

**Test.** `restore_is_refused_unless_it_fits_on_every_voter`.
