# 1008: The manual seemed to contradict itself on restored tenants

**Found by** the review of the promises.

**Question.** A restore keeps part of a half-deleted explicit tenant, and can end the tenant policy. Does that revive deleted items,
or let a late write recreate a deleted tenant?

**Answer.** No promise is broken. Both repairs apply only if the shards differ at the backup's instant, so the last change was not
acknowledged. A repair clears marks and adds no row. A deletion or a policy that had reached all shards stays, as
`tenant_policy_and_deletion_mark_in_progress_are_undone` checks. `docs/data.md` now says so.

**A weakened test.** The change of [724](724-retries-after-a-repair.md) had replaced the unnamed writes of
`renamed_generation_that_a_restore_adds_back_has_its_alias_and_the_same_schema` by named ones. It writes through the alias again, before and
after the restore, and checks the refusal while the generation is inactive.
