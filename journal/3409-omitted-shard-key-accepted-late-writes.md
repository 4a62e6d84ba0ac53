# 3409: A deleted shard key that a restore omitted accepted late writes

**Found by** two independent tests, of backups and of a user's workflows.

**How it showed.** After `shards/delete` and a restore of an earlier backup with `--omit-deleted-tenants`, an upsert of that tenant got 200 instead of 404.

**Cause.** The repair carried only the names of the omitted tenants, and deleted them without the mark that prevents a revival. By reading, even under explicit tenants it
marked only the shards that had a record of the tenant.

**Fix.** The command takes the mark from the newest backup, or from the live collection's `NOT_FOUND`. A tenant that the live collection lists is not marked. The
repair names the tenant on every shard of its layout. If the backup has a committed move of it, the home shard also marks the cutover, which would otherwise clear the
marks. The marks are part of the restore's name, so a resumed run cannot mark only some shards.

It needs cluster version 5, because a node of 0.4.0 would ignore the field on its shards.

**Tests.** `omitted_shard_key_refuses_late_writes_on_all_its_shards` and `omitted_tenant_keeps_its_mark_when_the_restore_ends_its_move`. The tests with real nodes fail on the binary of 0.4.0.
