# 3100: What names a shard's history

## Problem

Three rounds of tests lost data after `force-rejoin`, and each loss was fixed by itself. Their common cause is a message that names a position,
by a log index or by the order of two log ids, and not the history that the position belongs to.

## Decision

A history needs no new identifier. An override starts a new epoch, the upper half of the term, and `cluster recover` now skips terms
([3104](3104-fork-reused-a-term.md)). A whole log id therefore names its history, and an index does not. The order of two log ids proves
nothing, because every entry that an override gives up precedes the later ones in that order.

| What crosses nodes | What names the history | Where it is checked |
|---|---|---|
| Entries, and the read index | Their log ids | `Instance::check_history`, against the committed log id |
| A leader's snapshot offer | Its log id, and the starts of eight terms | The same, before the download |
| A donor's snapshot, for an offer, a repair or an override | The log id in its manifest | `RequiredHistory`, without which `Group::fetch_snapshot` cannot be called |
| A damaged file | Its hash | The download |
| A request for a snapshot | The trimmed log id | `RaftLog::contains_entry` |
| A poll's floor | The whole log id, whose order prefers the later epoch | `Poll::compute_floor` |
| A demotion in a poll's reply | Its epoch in the catalog, which an override raises | `Poll::get_skippable_voter` |
| A replica's identity | Its incarnation, and the machine on which the disk was confirmed | `Group::merge_header` and `sync_incarnation`; `may_former_machine_vote` |
| A session token | Each shard's override epoch | `select_consistency` |
| The ids of groups and nodes | Their range, which belongs to one override epoch | `CatalogState::skip_lost_versions` assigns them |
| A digest | Nothing | Only replicas that serve are compared, and serving needs a checked read index. |

A move's exports and the purge markers belong to the shard's state, and are not covered here.

## Options that lost

- **A random history id in each message.** It changes every format, and needs a second rule for the common prefix of two histories, which log ids already have.
- **A checksum chain over the entries.** It would detect any fork, but a trimmed log cannot show an earlier checksum, and it costs each append.

## Discarded results

All uses of a sync in the log, snapshot, replication and cluster crates were read. One result was discarded and then counted as success
([3101](3101-incarnation-on-a-stalled-disk.md)). The one in `stop_instance` fails only for a closed store, which the next instance reports.

## Not covered

A poll takes the committed configuration with the greatest log id from any reply, also from a replica that missed an override. That matters only if the
lost entries changed the voters and the catalog has lost that change too. An override of the catalog can also lose a revocation that no reachable node has seen.
