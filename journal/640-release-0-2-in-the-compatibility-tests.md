# 640: Release 0.2.0 in the compatibility tests

**Found by** the review of the release process. No test opened the data of 0.2.0 (b991dfa) or upgraded from it. The
upgrade test also expected "version 2" in the old binary's refusal, which cluster version 3 outdated.

**Archives.** The binary of b991dfa wrote `0.2.0.tar.gz`, 0.8 MB of data directory and 0.7 MB of backup. They have an
added shard, a moved and a split tenant, three generations (one renamed, one float16 on disk), a write id, an
`Idempotency-Key` from before a move, a finished and a pending purge, and log entries after every shard's snapshot.
`expected.json` has the digests that b991dfa computed after its own replay. The test requires the same digests, and
that the purged text is in the archive and then leaves the disk.

That binary reports version 0.1.0, so the writer now takes the release's name from `RAFTVEC_RELEASE`. A purge and a
backup both save snapshots, so the writer copies the directory first and reads the expected contents after a restart.

**Upgrades.** The rolling upgrade runs from both releases. During each restart it also sends the writes whose
effect changes at cluster version 3, and it compares digests in the mixed cluster and at the end. Its snapshots hide
most replays, so `replay.rs` keeps one node without a snapshot. After the upgrade that node replays the whole log, and
must agree with the node whose state the old binary computed. No API returns digests, so the tests load snapshots.

The writes are a delete by `is_empty` over `[null]`, a vector update that lists an id twice, and a delete by a range over
a datetime with 12 fractional digits. The test requires the new effect of the first two at version 3. The third has no
new effect yet, so only the digests check it.

**Cost.** A second release is built, with the first one's compiled dependencies.

**Failed attempt.** A large recovery budget does not keep the node of `replay.rs` from saving. See journal 662.
