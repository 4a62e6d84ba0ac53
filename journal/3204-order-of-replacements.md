# 3204: Concurrent replacements on a split tenant left neither revision

**Found by** an independent test of the clients. The manual listed it as an exception, but tenants split by themselves.

**Symptom.** Two replacements of one article both got 200, and 41 to 62% of the articles stayed mixed or incomplete.

**Cause.** The router sent the parts in parallel, and each shard applied them in its own order.

## Designs

They were compared by reasoning. Only the last was built.

| Design | Without faults | If a router dies midway |
|---|---|---|
| A lease for the tenant, at its first shard | One replacement at a time for each tenant, and three rounds | All wait for the lease's end. A router that was only paused must be refused or repeat its parts, which applies them twice. |
| Tickets, and each shard waits for the previous one | One commit at a time for each tenant | All wait for a timeout. The keyed retry is then too late for good, even for an article that nobody else touched. |
| Tickets, and a shard skips an older one | Wrong: it drops the replacement of another article. | |
| Tickets, and a shard skips an older one with an equal filter | Two rounds, no waiting | Nothing waits. Overlapping filters stay unordered. |
| **Tickets, and a shard computes what an older one would have left** | Two rounds, no waiting | Nothing waits. The keyed retry gets its first ticket, and finishes at that rank. |

The ticket is the item version that the first shard assigns, so that shard needs no counter, and a retry finds it in the recorded result. A late replacement
keeps the rows that a later one wrote or whose filter matches them, and skips its own items that a later one would have deleted.

**A wrong guess.** Protecting only the rows that the later replacement wrote loses a plain upsert that followed it: the late one deleted that row, and its own items were skipped.
Protecting every newer row is wrong too, for another article. Hence the test of the later filter.

## Cost

A replacement of a split tenant takes two commits in sequence instead of one.

| Median of 400 sequential requests of four items, on three shards; three alternating runs | Replacement, ms | Upsert, ms | Ratio |
|---|---|---|---|
| 0.4.0, release build | 4.9 to 5.2 | 4.1 to 4.3 | 1.2 |
| With the fix, test build | 7.8 to 8.6 | 5.1 to 5.5 | 1.5 to 1.6 |

The builds differ and the machine was busy, so only the ratios compare.

In one run of 40 s, three keyed replacements raced on each of 3,640 articles, through three nodes that were killed 16 times. 61 attempts failed and were retried. Every article ended as one whole revision.

Each shard keeps at most the replacements of its last 65,536 entries, and one for each tenant, in memory and in snapshots.

## Remaining

`docs/internals/storage.md` lists the limits: dropped records give 504, a large or purged filter orders only its equals, and records do not follow a move. A delete by filter has no ticket.
`retry_of_an_interrupted_replacement_keeps_its_rank_after_a_move` is the expected failure for the move. Its fix is to copy the records with the last import.

**Tests.** `concurrent_replacements_on_a_split_tenant_leave_one_whole_revision`, `every_order_of_arrival_leaves_the_items_of_the_order_of_tickets`,
`retry_of_an_interrupted_replacement_keeps_its_rank_among_later_ones`, and two more in the store's `replacement_order`. They were not run without the fix. The finder's script fails on 0.4.0, and passes now.
