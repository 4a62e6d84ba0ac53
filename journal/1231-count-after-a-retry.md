# 1231: A test expected a retry's token to cover a later deletion

**Found by** CI: `write_id_deduplicates_only_within_a_tenant` counted 1 item instead of 0. Under load it failed in 1 of 120 runs.

**Cause.** The test was wrong. One session writes an item and deletes its tenant. A second session repeats the write with the same id, and counts.
A shard repeats its first answer, so that session's only token precedes the deletion, and a lagging follower may answer it.

**Fix.** The second session counts with a linearizable read. That is stricter, since it sees a retry that applied on any replica. The first
session's count, with its token, is unchanged. 720 of 720 runs then passed under the same load.

**Siblings.** The other Rust tests that read after a retry do so in a session that holds the later token, or without a token.
