# An independent check of the changes to writes and moves

A reviewer who wrote none of it ran release builds of 33ebefbb (journals 2240 to 2243, 2260 and 2261), on four cores of a busy machine.

## The one find

The case that journal 2242 leaves open is real. After `force-rejoin`, the keyed retry of an activation for all tenants undid the later deactivations of the 4 of 12 tenants on the overridden shard,
whose upserts then got 400. With the disk intact, none did. `resolve_lost_results` sees only that the default is current, and repeats the change without its flag. No item is lost.
Journal 2460 fixes it.

A possible fix, not built: the intact shards report whether their result was a duplicate. If so, and the overridden shard has the default already, the router leaves it out. The price is that an attempt
which never reached that shard no longer resets its tenants.

## Without a find

| Check | Amount |
|---|---|
| Keyed upserts, replacements, edits and deletes of tenant keys, through three nodes, a proxy and an alias, each followed by the retry of an earlier one and a comparison with a model. Meanwhile moves, splits, kills, pauses, generation changes and backups. | Two runs: 335 writes, 59 moves, 34 faults, 12 restores. Tenants had up to 72,000 items. In the first, the concurrent reader stopped early at a 408 that the script did not expect. |
| The same without backups, through a rolling upgrade from 0.3.0, with up to 4,500 items | 455 writes, 44 moves |
| A kill of the leader or of all nodes at a random time around a replacement of 200,000 items, with concurrent counts | 19 times, 16 before the response. How many fell between two steps is unknown. |
| A move whose coordinator was paused until an election, then a large edit or replacement, a kill, a drain, a long pause, or the deletion of the tenant or the collection | One each |
| `force-rejoin` of a move's wiped target, and of its wiped home shard, during the copy | One each |
| New keyed changes of indexes, activations and the tenant policy after `force-rejoin` | All reached the overridden shard. |
| 19 keyed requests through a node and a proxy, for a whole and a split tenant, retried through both before and after a move | Equal statuses and items. After a move, the retry of a refused write can get 409 instead of its 400, through either. |

One cost of journal 2240: through a proxy, a tenant key's keyed write now counts against `max_requests_per_s` for each call to a shard, as one without a key does. At a limit of 2, a write to a split tenant took
1.5 to 2.6 s instead of 0.05 s.

## The replaced tests

| Tests | Verdict |
|---|---|
| The four of the forwarding | Their code is gone. `partly_applied_write_is_504` checks the token and the unfinished shards, and `test_large_payload_edit_finishes` the timeout. It had lost the edit through a proxy without an idempotency key, and has it again. The rate limit's had no successor, and now has `tests/test_proxy_rate_limit.py`. |
| The two of the replacement limit | As strict: they check atomicity and the retry, and a store test checks that a refusal changes nothing. |
| The model's `unlinked_count` | It was ignored during every bulk write, also the deletes and edits for which it held. Now it is ignored only during a replacement, so the test is as strict as before. |
| The throttle's expiry | As strict for the tenant and the timeout. `has_ended_copy` is tested in the store, but no test checks that the throttle uses it. Without that it would last 5 s longer. |
| Pinning after a failed move | The same three cases, and the backoff in addition. |
| The script of the blocked gRPC port | Only a test with mocks had replaced it. Now `test_write_with_a_short_timeout_reaches_a_leader_whose_grpc_port_is_blocked` runs it on real processes. That takes 6 s, and fails with a build from before journal 2243. |

The test that a write to one shard counts once fails for a tenant of two shards, so it detects a second call for each write. It passes while the node or the proxy is
paused repeatedly for 0.03 to 2 s (8 runs). A slow machine can only hide an extra call, since the limit's bucket refills meanwhile.
