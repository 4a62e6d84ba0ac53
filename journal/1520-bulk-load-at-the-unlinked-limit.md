# 1520: A bulk load that aborted at the unlinked limit

**Problem.** An undeclared load of 4.5 M rows on twelve nodes aborted after 130 s: one batch was refused with `OVERLOADED`
for two minutes, while its shard stayed at the unlinked limit. The suspects were the equal turns of replicas in index
maintenance, and a wait for a calibration.

**Cause.** Writes are faster than linking, so every shard builds a backlog. The largest tenant's shard reaches the limit
first, and then accepts rows only as fast as it links them. With equal turns that is 1/*n* of the rate of a node with *n*
replicas. Soon all of the loader's batches wait for this shard, and a refused batch loses its position. The throttle counts
no uncalibrated rows, so it never waits for a calibration.

**Reproduction.** The limit is six times lower at 768 dimensions, and one node with many shards has the same share:

```sh
raftvec-bench peak --rows 800000 --tenants 1000 --shards 192 --dimension 768 --nodes 1 --racks 1 --aged-percent 0 \
    --outages --query-rate 100 --write-rate 10 --backfill-rate 0 --settle-s 1 --phase-s 2
```

A first attempt with 600,000 rows, 9,000 tenants and 48 shards did not abort. Its largest shard accepted about 460 rows/s.

| Option | Result |
|---|---|
| Equal turns | Aborts after 141 s, with 32,834 unlinked vectors |
| **A replica at 7/8 of the limit gets eight steps for each step of another** | All rows are acknowledged after 63 s, and indexed after 306 s |
| Largest backlog first | Not built. A lasting import would stop the others' linking until their queries scan as much. |
| Steps in proportion to the backlog | Not built. In the twelve-node run the full shard would get an estimated 17% instead of 8%. |
| Longer retries in the loader | Not built. The load would still advance at one replica's share. |

The first attempt's load is now acknowledged after 30 s instead of 116, and indexed after 145 s instead of 142.
Each figure is one run on two cores of a busy machine. The rule uses the replica's own backlog, so followers apply it too.

**Not changed.** `raftvec import` still gives up on a batch that is refused for five minutes.
