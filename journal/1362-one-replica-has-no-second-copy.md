# 1362: A corrupt entry of the only replica is outside the fault model

## Why no fix exists

Take two histories that differ only in entry i: in one it deletes item x, and in the other item y. Both are acknowledged, and the node stops. The
sector of entry i is then zeroed, and no snapshot covers it. The two disks are now equal, apart from checksums, which are far shorter than an entry and so cannot name it.

Any state that the node serves is the same in both histories, so in one of them it returns a deleted item or lacks a live one. The later entries do not help:
they are intact, but their effect depends on entry i, through conditions, filters and edits. The correct choices are to stop, which the replica does, or to
return to the state before i on the operator's command.

| Idea | Verdict |
|---|---|
| Skip the entry | It serves a state that never existed ([843](843-corrupt-entry-of-a-single-voter.md)). |
| Write each entry twice, or add parity | That is a second copy, at the price of a replica's writes, and it is lost with the same disk. |
| Save a snapshot at each stop | A crash saves none, and a corrupt snapshot file has the same effect. |

## Decision

The fault model requires an intact copy. A collection with one replica gets a warning when it is created, and one with two replicas does too: it keeps its data, but
stops with either node. The warning is in the response, in the logs of its voters, and in `cluster status` for as long as it applies.

Refusing these factors would forbid a single node, and data that can be recomputed.

## Tests

`status_names_the_collections_with_fewer_than_three_replicas` and `test_collection_with_too_few_replicas_gets_a_warning`.
