# 3036: Three more ways in which purged data stayed in the log

An independent test of the purge fixes found them.

| Case | Cause | Fix |
|---|---|---|
| The retry of an upsert after the tenant was created again | It now gets 409, and journal 3028 compared only applied results with the erasure. | That refusal, and any for a tenant that is marked as deleted, requests a purge. |
| What a retry left under 0.4.0 | No row had died since, so the upgraded shard never swept. | The rise to version 5 schedules a purge on each shard that has had a deletion. Requesting one at once would sweep all shards together. |
| A late write that reached a leader without a majority | The entry is truncated and never applies, and a truncation leaves its bytes in the log files. | **Open.** An erasure after each truncation would copy the node's whole log after most elections, which stalls its writes. It needs a cheaper erasure first. |

The values in the filter of a retried delete also stay until the next sweep that something else causes.

**Tests.** `refused_retry_from_before_a_tenants_recreation_requests_another_purge`, `version_5_schedules_a_purge_after_earlier_deletions`, and the expected failure `uncommitted_late_write_survives_purge.py`.
