# 3000: An audit of concurrent writers

The [sixth audit](2320-sixth-audit.md) gives each key one writer, and injects one fault at a time. An independent test of release 0.4.0 wrote a second checker,
with shared keys, overlapping faults and a search for a linearization. It found only two minor bugs, while tests that began with the code found over a hundred: its
workload lacked their requests and faults. An independent test of replication added those, and made the checker `audit/linearizability`. `audit/README.md` describes it.

## Design

| Question | Options | Choice |
|---|---|---|
| Where do groups, queries by id, pages and alias retries go? | Into the sequential model; into clients with their own checks | Their own clients. The search stops at a tenant's first violation, so one frequent bug would hide a lost write. Each check's name also identifies its bug. |
| How is a write torn? | A block device that reorders writes; files that are patched after a power loss | The second. The stopped node's files are read from the page cache, ext4 is shut down without a flush, and 50 to 99% of the differing sectors are written back. The first was not built. |
| May a change for all tenants apply twice? | The earlier checker allowed it | No. A history that only a repetition explains is a violation with its own name. |

## The planted errors that it missed

The earlier checker detected 161 of 168 planted errors. Those histories were not kept. On a new one, the same plants gave 409 of 420, and each of the 11 others was examined.
In all of them the plant was at fault: it had not made the history invalid.

| Plant | Missed | Why the history could still be valid |
|---|---|---|
| An item is removed from a read or a query | 7 | Writes of the tenant overlapped the read, or its allowed staleness. |
| An abandoned write applies after its deadline | 4 | The plant moved a tenant's first write 5 s earlier, where no read contradicts it. |

A plant now changes only an answer that one acknowledged write, or a simultaneous read, determines. `plant` fails unless it detects every error, and it detected 362 of 362.

## Results on 79f5b5d0

15 runs on 1 to 6 nodes had 121,481 acknowledged, 18,171 refused and 3,971 unknown writes, 421,072 checked reads, 7,198 accepted moves and 534 faults. No search reached its limit.

| Violation | Bug | Frequency |
|---|---|---|
| `not_linearizable`, `version_falls`, `no_recovery` and others | A replaced machine elects a leader with a voter whose disk was stalled during the replacement. | Each of 3 runs on three nodes. Seven replacements without a stall passed. |
| `split_replacements_leave_no_revision` | Concurrent replacements on a split tenant keep parts of both. | 37 of 302 rounds |
| `groups_mix_revisions`, `query_by_id_mixes_revisions`, `offset_page_has_other_ranks` | A query of several reads spans a replacement. | About 3% each |
| `query_of_tenants_misses_item` | The tenants of one shard are read at different positions. | 1 of 533 |
| `idf_pages_repeat_or_skip` | Another item's write rescales the cursor's score. | 42 of 185 |
| `half_deleted_tenant_regains_items` | A creation clears the marks of an interrupted deletion. | 1 of 7 |
| `retry_after_alias_switch_revives_item` | A keyed retry applies to the alias's next collection. | 16 of 16 |
| `write_reaches_former_alias_target` | A proxy's lease outlasts the alias's interrupted removal. | 1 of 15 |
| `attempts_are_acknowledged_and_refused` | The retry of a split tenant's activation gets another answer. | A few in most runs |

Except in the first row, the frequencies are those of seed 1 with `--own-collections`. Nothing else lost a write, revived an item or gave a stale read.

**Torn writes held.** 167 power losses tore 191 files of the log, 22 of its rewrite queue and 192 temporary files. 147 of them hit a cluster of one node, where no peer can hide a loss.
Recovery truncated torn batches and torn entry blocks in both queues.

One report was the model's mistake: two concurrent deletions of a collection both answer that it existed. The checker now ignores the results of such deletions.

## Not checked

- No run showed `change_for_all_tenants_applies_twice`, although that bug exists, and no plant covers it. The checks of `features.py` have no plants either.
- Recall, backups, purges and upgrades, which `audit.run` covers; `force-rejoin` and `cluster recover`; memory limits; TLS and isolation by API keys.
- Counts, facets and `affected_count` of split tenants; `uuid` indexes; formulas, DBSF and MMR; string ids, Cosine and float16; retries that are minutes old.
- A torn sector that held synced data, and directory entries that persist out of order.
