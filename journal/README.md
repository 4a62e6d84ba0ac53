# The journal

Each entry records one problem, the options with their measurements, and the decision. Entries describe the code of their time;
the [manual](../README.md#documentation) describes today's, and the [glossary](../docs/reference/glossary.md) defines its terms. This page lists the
entries that explain today's design, and then the [superseded](#superseded) ones.

Numbers have gaps, and follow the releases: up to 134 for 0.1.0, to 251 for 0.2.0, to 1270 for 0.3.0, from 1300 for 0.4.0, and from 3000 for 0.5.0.
Most unlisted entries, and nearly all from 400 to 1270, are single bugs. Their file names describe them: `ls journal | sort -n | grep override`.
The designs that lost a trade-off are in [experiments/](../experiments).

## Foundations

- [001](001-main-job-and-target.md): The main figure is the time to serve. It counts only with a recall of 0.95, a p99 under 50 ms and no broken promise.
- [004](004-rows-apart-from-index.md): The state machine is an exact row store. The index is derived from it, so replay never waits for a graph.
- [002](002-raft-library.md): Consensus is openraft, which accepts a follower whose log has reverted. Snapshots are saved outside it.
- [003](003-log-store.md): All groups of a node share one raft-engine log, one writer and its fsync.
- [005](005-read-consistency.md): A read without a token uses ReadIndex on any replica, so a forgotten token costs latency and never correctness.
- [145](145-cluster-version.md): A cluster version decides which formats are written, and rises once every node supports the next.
- [1340](1340-one-upgrade-path.md): A release has one rolling upgrade, from its predecessor, and the data of every release still opens.
- [1320](1320-tagged-state.md): From cluster version 4, the state of shards and the catalog is protobuf instead of a positional format.
- [3020](3020-upgrade-from-0.4.0-only.md): Rolling upgrades start from 0.4.0. Version 5 refuses older routers, and an active one holds the version at 4.

## Replication and rejoin

- [008](008-rejoin-rule.md): A marker on tmpfs proves that a disk is current. Without it, a replica polls its peers before it votes.
- [155](155-rejoining-without-a-member.md): A dead voter is demoted, so that another can reboot without it.
- [156](156-site-power-loss.md): A power loss with a lost rack needs `cluster recover`, because acknowledging on all voters raises the write p99.
- [481](481-replica-incarnations.md): Incarnation numbers stop a replaced machine from voting with its old marker.
- [1360](1360-join-address-of-another-node.md): Each of several nodes needs another node's join address, since an old or empty disk looks like a cluster of one.
- [034](034-failover.md): Followers detect a silent leader themselves, and back off so that overloaded nodes keep one.
- [060](060-read-index-and-appends.md): A follower's ReadIndex request carries its vote, which saves the leader a round of heartbeats.
- [106](106-quorum-reads.md): If the leader is late, a follower polls the other followers and reads without it.
- [2081](2081-stalled-leaders.md): That poll starts after twice the usual round trip.
- [142](142-idle-groups.md): Idle groups stop their timers. [1680](1680-idle-groups-with-a-node-down.md) extends that to groups with a node down.
- [3100](3100-what-names-a-history.md): What names a history in each message between nodes, and where it is checked.

## Snapshots and recovery

- [007](007-snapshot-files-and-transfer.md): Snapshot files are named by content and checksummed by block, so resuming, repair and several donors are one mechanism.
- [027](027-incremental-index-snapshots.md): A save writes only the edges that changed.
- [029](029-mapped-loading.md): A restart maps, locks and leases its files instead of copying them.
- [033](033-recovery-planner.md): The leader chooses between replay and transfer by its measured rates.
- [139](139-recovery-state-machine.md): One state machine without I/O chooses every step of a recovery.
- [017](017-replica-self-repair.md): A damaged replica fetches files or blocks, and discards its log only as the last resort.
- [036](036-transfer-pacing.md): Transfers are paced by the link's queueing delay, with no configured speed.
- [045](045-peer-transport.md): Peers use their own TCP transport, and move snapshot blocks on background threads.
- [1700](1700-empty-return.md): A donor whose queries are late sends at a fixed rate for each core.
- [2061](2061-what-a-transfer-costs.md): Open: a download costs a busy donor up to a fifth of a core, and a rate from its spare CPU gained nothing.
- [1940](1940-warm-up-before-serving.md): A cold replica loads its vectors before it serves if its peers are busy. The CPU, not the disk, had delayed its reads.
- [2280](2280-the-returned-node.md): In a return with disks, the returned node saturates, and not the survivors.
- [2190](2190-recovery-at-production-size.md): The recovery of 3.1 M x 768-d rows, against its gates.
- [2410](2410-the-first-restart-after-a-load.md): The first restart after a bulk load had a snapshot from before any query.

## The index

- [006](006-graph-index.md): The graph is Vamana over int8 codes. Error bounds decide what is reranked, and nothing is trained.
- [056](056-mutable-graph-or-segments.md): The graph is mutable, since six immutable segments cost a query five times as much as one graph.
- [057](057-shipping-edges.md): Every replica links its own graph. Shipping edges would save little and couple the replicas.
- [054](054-bulk-linking.md): A large backlog takes its candidates from a partition instead of graph searches.
- [080](080-recall-for-each-kind-of-query.md): Margins are calibrated for each kind of query, and real queries can only raise them.
- [115](115-effort-for-merged-results.md): A shard searches with the effort that its share of a merged result needs.
- [1401](1401-cells-without-training.md): Cells of about 256 rows grow by splits, without training.
- [1600](1600-cells-and-a-graph-where-it-pays.md): Every row is in a cell, and a table gets a graph only where that saves CPU. [1923](1923-when-a-table-gets-a-graph.md) measures the thresholds again.
- [1803](1803-cells-without-a-stopping-rule.md): A search without a graph scans every cell, because ordinary inputs broke each stopping rule.
- [1921](1921-scan-at-the-speed-of-memory.md): That scan was limited by scattered reads, so queried tables keep their sketches contiguous.
- [1900](1900-audits-of-real-queries.md): Scans audit a sample of the real graph searches, and a class of queries that fails them scans.
- [1901](1901-truncated-beams.md): The beams of distant queries are truncated, and audits verify that too.
- [2161](2161-saved-audits.md): Snapshots hold the audits' state, so a restarted replica does not learn it again.
- [2220](2220-audits-in-the-background.md): The audits of large tables run in the background, since they were most of those queries' p99.
- [2200](2200-regions.md): A query is translated to a table's other regions, such as its other languages.
- [2370](2370-fine-regions.md): Open: a finer detection finds hundreds of regions, but not languages that share their topics.
- [2371](2371-blind-spots-without-cells.md): Two blind spots of a table that has not yet been converted to cells.
- [1620](1620-files-conversion-and-purge-of-cells.md): A purge encodes cells again from the live rows, because a centroid retains deleted ones.
- [2160](2160-the-aged-mix-at-3-million-rows.md): Open: the deployment's queries on 3.1 M aged rows exceed their CPU budget, mostly in beams.
- [3600](3600-a-miss-is-a-share-of-the-final-result.md): A miss is a share of the caller's final result, after thresholds, prefetches and merges.

## Storage, filters and limits

- [196](196-vectors-on-disk.md): Original vectors can stay on disk, so a restore reads only their row numbers and checksums.
- [197](197-reading-methods.md): They are read with `posix_fadvise` and `pread`, which had a lower latency than io_uring.
- [063](063-conditional-writes-and-payload-edits.md): A condition or a payload edit is evaluated in its own log entry.
- [1851](1851-payload-edits-keep-vector-rows.md): An edited item refers to its first row, so its vector rows and slots stay.
- [186](186-bounded-work.md): The leader evaluates a write's filter, and large writes apply in steps that become visible together.
- [064](064-payload-indexes.md): Payload indexes address a tenant's slots for queries, and item segments for other operations.
- [065](065-filtered-query-plans.md): A filtered query chooses between a beam and a scan of its matches, by the selectivity that the beam measures.
- [085](085-filter-bitmaps.md): A filter is evaluated as one bitmap for each condition and block.
- [195](195-purging-deleted-data.md): A purge is a replicated sweep, so segments stay identical on all replicas.
- [185](185-memory-budget.md): One measured memory budget, in which any voter that lacks memory stops growth.
- [1860](1860-connection-eviction.md): Connections are closed by the measured memory of the process, since estimates missed the libraries' buffers.
- [3500](3500-compaction-refers-to-item-segments.md): A compaction refers to its item segments instead of loading them.
- [3501](3501-memory-of-apply.md): Apply ends a view by its bytes, and frees memory itself.

## Requests and overload

- [010](010-routing-and-retries.md): A write's outcome is unknown if any attempt was sent and not refused, whatever the last error was.
- [165](165-retries-vector-updates-and-unknown-tenants.md): A keyed retry visits the tenant's earlier layouts first, so deduplication records never move.
- [058](058-multiplexed-streams.md): Calls share the messages of one stream. [221](221-batching.md) measures the batching advice, and keeps it.
- [090](090-calls-on-one-thread.md): One thread decodes, searches and encodes a cheap query. [2002](2002-threads-of-slower-queries.md) bounds the threads of slower ones.
- [215](215-one-scheduler.md): One fair queue divides the threads' time among tenants, parsing included.
- [2001](2001-order-of-work.md): A tenant within its usual share keeps the order of arrival, so a backlog does not fall on the busiest ones.
- [1471](1471-admission.md): Routers refuse whole queries, by a rank that all their shard requests share.
- [1640](1640-write-admission.md): Leaders admit writes at a rate that follows the queries' wait on each voter.
- [1642](1642-replica-choice.md): A client chooses replicas by the queue delay that their nodes report, for each of its own requests in flight.
- [216](216-replica-health.md): A node refuses an expensive hedge, so one replica evaluates a slow read.
- [2080](2080-early-hedges.md): A lookup is hedged early to an idle node, from a reserve that adds at most 10% of attempts.
- [100](100-background-threads.md): Background threads yield their cores every few hundred microseconds, because a nice value alone leaves queries waiting.
- [1641](1641-background-deadlines.md): Background work shares 5% of a saturated node until its deadline, within the one budget of [219](219-background-budget.md).
- [1980](1980-what-a-query-costs-outside-its-search.md): Open: half of a query's CPU is outside its search, and the changes tried removed about 6% of that.
- [2300](2300-the-profile-guided-build.md): The package has a profile-guided binary, because no avoidable part of a request has over 2% of its time.
- [3300](3300-one-view-for-each-request.md): A request pins one collection and one view of each shard for all its reads.
- [3800](3800-reserved-streaming-merges.md): Merges stream and reserve their memory.

## Placement and resharding

- [009](009-catalog-and-placement.md): Every node stores the whole catalog, so a restart does not need its leader.
- [014](014-cluster-repair.md): A planner without memory derives each repair from the catalog and the heartbeats.
- [146](146-placement-by-load.md): Read replicas follow the measured load, and voters move to lower a sum of squared utilizations.
- [2060](2060-read-replicas-before-the-first-query.md): Before the first query, the tenants' sizes predict which shards need read replicas.
- [1800](1800-peers-of-a-node.md): A node shares its shards with about six peers, which spreads the load of a lost rack.
- [166](166-online-resharding.md): A move copies the differences between row lists, and freezes only writes.
- [167](167-resharding-planner.md): Resharding follows item counts, and leaves query load to read replicas.
- [1521](1521-shard-size.md): The target of 3.2 M items is the largest that costs no capacity with a rack down, in a model.
- [1962](1962-splitting-by-the-expected-size.md): During a bulk load, a tenant is split by its expected size.
- [2130](2130-splits-under-saturation.md): A move throttles its tenant's large writes, or the copy would not outpace them.
- [2260](2260-moves-across-leader-changes.md): A move stays on the node that began it, so a leader change does not restart its copy.
- [2261](2261-throttling-by-changed-rows.md): A moving tenant is throttled by its changed rows, and not by the bytes of its requests.
- [2262](2262-memory-of-read-replicas.md): Downloads and read replicas leave memory for writes.
- [1300](1300-quarantine.md): After `force-rejoin`, a tenant whose shards disagree is quarantined, and no row is copied. [1480](1480-recovery-after-override.md) adds keyed retries and schemas.
- [2460](2460-keyed-activation-that-precedes-an-override.md): The keyed retry of an activation that precedes `force-rejoin` skips the overridden shard, or is refused.

## APIs and hybrid search

- [022](022-http-api.md): A field of Qdrant's API is implemented, ignored because it only tunes speed, or refused by name.
- [2040](2040-qdrant-grpc.md): Qdrant's gRPC calls are translated to the HTTP routes, while dense vectors stay binary.
- [217](217-proxy.md): The proxy holds no secret, and passes each caller's key to the nodes.
- [2240](2240-proxy-routes-keyed-writes.md): It routes keyed writes itself, instead of forwarding them to a node.
- [018](018-network-security.md): A node refuses any address but loopback without TLS and an API key.
- [067](067-api-keys.md): Keys are checked on the decoded request at the first node, and come from a file.
- [1382](1382-query-pages.md): `search_after` pages without repeats on any replicas, which approximate `offset` pages cannot.
- [2450](2450-repeatable-graph-searches.md): A table records its recent graph searches, so that `offset` pages can repeat them despite audits.
- [1383](1383-model-names.md): A generation can record its model's name, since no server can infer it from a vector.
- [2041](2041-replacing-items.md): A delete by filter and the following upsert are one log entry on each shard.
- [2241](2241-replacements-in-steps.md): A large replacement applies in steps, since a limit on its matches could fail on one shard alone.
- [2043](2043-aliases.md): Routers hold aliases under a lease of 3 s. [2150](2150-pinned-aliases.md) pins one collection for each request.
- [1560](1560-sparse-posting-lists.md): Posting lists are our own, because a commit of tantivy takes 5 to 12 ms.
- [1720](1720-sparse-vectors-in-item-rows.md): Sparse vectors are part of the item's row, so compaction, moves and purges need no new code.
- [1740](1740-statistics-across-shards.md): A router repeats a query until its IDF statistics are those of the states that it searched.
- [1741](1741-prefetch-and-fusion.md): Any tree of prefetches is evaluated in one round, and ranked after the merge.
- [2440](2440-hybrid-search-measured.md): Fusion finds every error code of the example, and a text field doubles the CPU time of a large tenant's warm restart.
- [3204](3204-order-of-replacements.md): The first shard orders a split tenant's replacements.
- [3205](3205-shards-refuse-an-outdated-alias.md): Shards refuse an outdated alias, in place of a lease.

## Backups

- [071](071-backup-and-restore.md): A backup is an incremental copy of snapshots, indexes included.
- [175](175-backup-at-one-instant.md): Writes pause briefly, so that all shards are captured at one instant.
- [176](176-restoring-one-tenant.md): One tenant is restored by comparison with a restored collection. [1321](1321-absence-markers.md) keeps later deletions in effect.
- [2020](2020-backups-in-a-bucket.md): Nodes copy directly to and from a bucket, whose objects equal a directory's files.
- [2021](2021-continuous-backup.md): A continuous backup is a series of incremental backups that the catalog leader coordinates, and not an archived log.
- [2022](2022-deleted-tenants-in-a-restore.md): Purged data leaves a bucket by expiry, and a restore revives a deleted tenant only on request.
- [2023](2023-refill-from-a-bucket.md): An empty replica fetches from the bucket first, and the rest from its peers.
- [2030](2030-owner-of-a-prefix.md): An owner object reserves a prefix. [2031](2031-verifying-reused-objects.md) verifies the objects that a backup reuses.
- [3408](3408-check-for-deleted-tenants-was-inferred.md): Erasures are recorded with the tenant, not inferred.

## Testing and measurement

- [015](015-simulation.md): The simulation steps one paused runtime for each process, so a seed repeats a failure.
- [020](020-fault-injection.md): The fault checker verifies the order that the responses' log positions propose, so each read has one right answer.
- [1450](1450-test-reservations.md): Each test reserves its own cores and space.
- [1802](1802-independent-tests-of-cells-and-hybrid-search.md): Independent tests found seven aborts at the memory limit, none of them by random faults.
- [2340](2340-review-of-changed-tests.md): An independent review found several changed tests weaker than before, and restored their earlier forms.
- [2350](2350-following-the-manual.md): What failed when the guides were followed word for word.
- [2320](2320-sixth-audit.md): The sixth audit: each promise, what checks it, and what nothing checks.
- [2390](2390-review-of-write-and-move-changes.md): An independent check of the last changes to writes and moves.
- [2400](2400-known-bugs-and-new-inputs-on-0.4.0.md): The bugs known at 0.3.0, and new inputs, on a build of 0.4.0.
- [011](011-benchmark-method.md): Benchmark vectors are functions of a seed, so answers are checked without storing the data.
- [138](138-strict-validity.md): A run is valid only if its writes and queries all succeed in time.
- [1430](1430-peak-and-overload.md): `peak` and `overload` judge each rate and outage by itself. [1760](1760-the-limits-of-peak.md) profiles what limits them, and [2110](2110-peak-with-full-scans.md) repeats that with full scans.
- [2360](2360-peak-with-the-profile-guided-build.md): Open: `peak` is valid at 21,000 queries/s, and its gate needs 30% less CPU time.
- [3039](3039-cost-of-the-fixes-in-peak.md): Open: the fixes of 0.5.0 cost a query about 3% of its CPU time in `peak`, and probably raise the p99 of a return.
- [2100](2100-where-the-time-goes-on-144-machines.md): The profile of the deployment on 144 machines, which motivated 1901, 1962, 2060, 2080 and 2130. [2101](2101-second-run-on-144-machines.md) measures their result.
- [2102](2102-third-run-on-144-machines.md): Open: in the third run no query fails, but the two largest tenants miss the latency limit.

## Superseded

These entries keep their measurements, but this part of them no longer describes the product.

| Entry | Superseded part | Successor |
|---|---|---|
| [013](013-recall-calibration.md) | One calibrated beam width | [049](049-stopping-rule.md), [080](080-recall-for-each-kind-of-query.md) |
| [206](206-partitions-or-the-graph.md) | A graph without partitions | [1600](1600-cells-and-a-graph-where-it-pays.md) |
| [1400](1400-scans-where-the-graph-misses.md) | Scans of isolated rows | [1600](1600-cells-and-a-graph-where-it-pays.md) |
| [1402](1402-plan-for-cells-behind-the-generation-index.md), [1401](1401-cells-without-training.md), [1601](1601-wide-cells-and-distant-queries.md) | Searches that stop before the last cell | [1803](1803-cells-without-a-stopping-rule.md), [1900](1900-audits-of-real-queries.md) |
| [1870](1870-rare-rows.md) | A last round for rare rows | [1803](1803-cells-without-a-stopping-rule.md), [1900](1900-audits-of-real-queries.md) |
| [1900](1900-audits-of-real-queries.md) | Audits that are not saved | [2161](2161-saved-audits.md) |
| [1900](1900-audits-of-real-queries.md) | Every audit runs in its query. | [2220](2220-audits-in-the-background.md) |
| [2041](2041-replacing-items.md) | A replacement has at most 32,768 matches. | [2241](2241-replacements-in-steps.md) |
| [2130](2130-splits-under-saturation.md) | A throttle by the bytes of requests | [2261](2261-throttling-by-changed-rows.md) |
| [086](086-two-hop-search.md) | Two-hop filtered search | None: the entry itself removes it. |
| [063](063-conditional-writes-and-payload-edits.md) | An edit copies the item's vectors. | [1851](1851-payload-edits-keep-vector-rows.md) |
| [087](087-large-deletes.md) | A large delete is one log entry. | [186](186-bounded-work.md) |
| [019](019-overload.md) | Nodes refuse single shard requests. | [1471](1471-admission.md) |
| [059](059-read-scheduling.md) | Turns that count requests | [215](215-one-scheduler.md) |
| [061](061-hedging-under-failover.md), [088](088-hedging-after-an-election.md) | Several notions of a failed replica, and hedges without a budget | [216](216-replica-health.md), [1471](1471-admission.md) |
| [2081](2081-stalled-leaders.md) | Leadership moves away from steal time. | None: the rule was removed. |
| [932](932-write-bursts.md) | Writes throttled by the link backlog | [1640](1640-write-admission.md) |
| [1472](1472-index-urgency.md) | An urgency of index threads | [1641](1641-background-deadlines.md) |
| [130](130-busy-donors.md), [140](140-overloaded-donors.md), [934](934-optional-copies.md) | A donor's adaptive rate, and its suspension | [1700](1700-empty-return.md) |
| [146](146-placement-by-load.md) | Shards reuse fixed sets of voters. | [1800](1800-peers-of-a-node.md) |
| [740](740-override-and-moved-tenants.md) and later fixes up to [1234](1234-recovery-aborts-a-full-target.md) | Lost moves are merged after `force-rejoin`. | [1300](1300-quarantine.md) |
| [136](136-paging.md) | Paging only by excluded ids or `exact` | [1382](1382-query-pages.md) |
| [071](071-backup-and-restore.md) | Shards are captured at different times. | [175](175-backup-at-one-instant.md) |
| [456](456-retry-after-a-repairing-restore.md) | Retries after a restore's repair | [724](724-retries-after-a-repair.md) |
| [1562](1562-sparse-integration-design.md) | A table for each sparse field | [1720](1720-sparse-vectors-in-item-rows.md) |
