# 3408: The check for deleted tenants revived emptied ones, and omitted live ones

**Found by** two independent tests, of backups and of a user's workflows. Journal 2022 had admitted some of the cases.

**How it showed.** A restore revived all 50 items of a tenant that had been emptied and then got one new item, also one that had moved twice, and one whose deletion was
only in a renamed backup. With `--omit-deleted-tenants`, it omitted 6 of 12 small split tenants that had never been empty.

**Cause.** Erasure was inferred from a tenant's id on each shard. Deletes of single rows keep that id, moves change it, and a shard without items has none. The search for the newest
backup also skipped renamed records.

**Fix.** From cluster version 5, `write_items` records the shard's log position whenever a tenant loses its last item there. A delete by filter or of the tenant
also records it on a shard that had no items. A tenant is emptied since a backup if all the shards with its items have positions after that backup's. A move merges
its sources' positions into the cutover. `Describe` returns them, so the live collection now shows an erasure that no backup has yet. All lookups of backups share one
ordering that includes renamed records.

| Option | Verdict |
|---|---|
| One counter for each tenant, which the finders proposed | No shard knows when a split tenant is empty. A move would have to merge per-shard counters, and no merge can be compared with every earlier backup. |
| The position at which each shard last got its first item | Simple, but it omits the split tenant whose items merely changed shards. |
| The position at which each shard last lost its items | Chosen. It is compared with the backup's own log indexes, so it also holds across moves and restores. |

The inference remains only for backups from before version 5, whose later erasures may have no record.

**Cost.** 16 bytes in each tenant's record in memory, and a comparison in each write.

**What remains.** The shards share no order of events. So deleting a split tenant's last items by id, and then inserting one on a shard that had none, looks like the
reverse order, and is not noticed. Conversely, a split tenant whose shards were emptied at different times is omitted; every item of the backup has been deleted then.

**Tests.** `emptied_tenants_are_omitted_despite_new_items_and_moves_and_live_ones_are_not` and `erasure_separates_the_same_backups_at_every_step_of_later_moves`. The tests with real nodes fail on the binary of 0.4.0.
