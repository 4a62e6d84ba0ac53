# 3020: Upgrades start from 0.4.0, and version 5 refuses every older router

## Problem

An independent test of upgrades showed that a proxy of 0.3.0, which 0.4.0 supported, acknowledged three requests with another effect than a node gives
them. Its delete by `a.b` removed an item that only `a[].b` matches, it stored a vector that named another model, and a shard key that it deleted could
be recreated by an upsert. The proxies of 0.4.0 are in the same position now: this release fixes losses in routers, such as a collection's deletion that ignored `shard_key`.

## The wrong guess

The report proposed to refuse the old proxy by `ShardRoute.supports_sparse_fields`. But 0.4.0 sets that field only for a collection that has a sparse field.
A comparison of both releases' messages found no other evidence. `admission_rank` is only in reads, `original_client_ids` only after a move, and
`has_strict_keys` only in filters from HTTP. The request for the topology and the user agent are equal. A plain upsert is the same bytes in both releases.

## Options

| Option | Verdict |
|---|---|
| Refuse only 0.3.0's reads, by their missing rank | Its writes, which are the losses, would still apply. |
| Refuse only the three ambiguous writes from a router that names no version | One of them is an upsert without a model's name, which is an ordinary request through a proxy of 0.4.0. It also leaves the losses of that proxy. |
| Refuse every older router at version 5 | Safe, but the version rises by itself after the last node, and 0.4.0's guide upgrades the proxies after the nodes. That is an outage. |
| **The same, and an active older router holds the version at 4** | Chosen. |

Each router now sends `ShardRoute.max_cluster_version`, so the next release can tell them apart. At version 4, a node notes a routed request without it on its
client port, reports that in its heartbeats for 30 s, and warns. Requests on the peer port do not count, since old nodes hold the version themselves, and the
rise would otherwise wait 30 s after every upgrade.

## Cost

- A program with the Rust client of 0.4.0 must be rebuilt. If it is idle for 30 s after the last node's upgrade, it gets `FAILED_PRECONDITION`.
- Until the last older router stops, the fixes of version 5 are not in effect, and a proxy of 0.3.0 is not refused.
- A routed request has two more bytes.
- A cluster of version 3 no longer serves, so a full stop from 0.3.0 needs every node, and a `--join` with another node.

## Tests

`requests_of_a_router_before_0_5_are_refused_and_apply_nothing` sends the old routes, and
`proxies_and_commands_of_the_previous_release_are_refused_and_change_nothing` runs the real programs. The rolling upgrade writes through an old proxy after
the last node's restart, checks that the version stays and that the status warns, and then replaces the proxy.

Five tests ran nodes of 0.3.0 beside this build, which now exits there. The two of join addresses and the override that raises the version start from the stored disks of
0.3.0 instead. The override of a lost move and the meaning of filters run beside 0.4.0. An independent review found three of the replacements weaker. They have regained the
override without a catalog leader, the refusal of a newer feature in a mixed cluster, and the guard of sparse fields. The refusal of an override beside a running node of 0.3.0 is deleted with its code, since no such node can run
beside this release. No test has a lost move below version 4 any more, because that needs the binary of 0.3.0.

The first commit of version 5 missed a second constant, in the peer messages' envelope, so the nodes of a new cluster refused each other.
