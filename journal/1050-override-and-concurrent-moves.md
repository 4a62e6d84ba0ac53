# 1050: The recovery after an override deleted a tenant that moved between healthy shards

**Found by** the independent test of the core.

**Symptom.** A shard on which a tenant had once lived was overridden. The tenant moved between two other shards while that shard's
leader read the placements, and had no items afterwards.

**Cause.** The source and the target answered before the move, and the home shard after it. The plan took that for a move which
both had lost, and restored the previous layout under a greater version. The target then deleted the only rows.

**Fix.** No layout is undone any more: rows go to the newest one ([1051](1051-override-after-several-moves.md)). A step that
prepares a shard names the state that was read, and is refused in any other. A home shard that has lost nothing decides the
layout, and refuses a plan that lacks its latest attempt. That also keeps the writes of a tenant which has used an older layout
since an override by 0.2.0.

**Rejected.** Reading the placements until two rounds are equal: a move can still follow the last round, and a collection with
constant moves would never be recovered.

**Cost.** A plan that a move has overtaken is repeated. The recovery still fails a running move of such a tenant.

**Tests.** `move_during_the_reads_of_the_placements_loses_no_row`, `recovery_keeps_the_writes_since_an_override_of_an_earlier_release`.
