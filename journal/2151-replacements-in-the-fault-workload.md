# Replacements in the fault workload

The checker replays each shard's writes at their log positions, and compares each read with the state at its position. `Edit::Replace` deletes a bucket and upserts
at one position, so atomicity needs no rule of its own: a read of only the delete breaks `Durability`, and one of only the upsert breaks `DeletionIsFinal`.
`affected_count` must be the upserted items plus the matches that were not upserted.

Replacements are 15% of the edits of small tenants, under `has_replacements`. A separate option leaves the seeded runs with edits as they were, and
lets a workload run below cluster version 4. The full workload has it.

The deliberate bug `DeleteUpsertedMatches` evaluates the filter after the upsert, the likeliest mistake in that function. A replacement sent as two entries would be a
bug of the router, which runs in the test's own process; `replacement_that_is_visible_in_part_is_rejected` gives the checker those histories instead.

The workload of moving tenants has its own model, and sends no replacement. `write_batches` covers keyed retries across a split and a merge, without faults.
