# 2022: Purged tenants and backups

## Problem

A purge erased a tenant from the nodes, but any earlier backup brought it back, and nothing said when the last such backup would be gone.

## Erasing the bucket

Rewriting old points without the tenant would take a restore of each, because tenants share segments. So the points expire instead, and the purge status
has two times: when that is due, and up to when it has happened. The second comes from the last successful removal, so a bucket that refuses deletions
does not look purged. `is_complete` still describes only the nodes; otherwise it would never be true.

## Finding the deleted tenants

| Source | Verdict |
|---|---|
| A list of purges in the bucket, written by the deletion | Not built. A deletion would wait for the bucket or could be missed, and directories would have no list. |
| A counter of deletions in each tenant's record | Not built. It would be exact, but changes the state machine, and must follow moves. |
| The newest backup's state, and the live collection's tenants | Chosen. It needs no new state, and works for the backups of every release. |

A tenant's id on a shard changes when it has been emptied, and a moved tenant records the layout version of its deletion. So the comparison
also finds most tenants that were created again; docs/data.md lists the exceptions, which the counter would close.

The states do not tell a deleted tenant from one that a mistaken filter has emptied. A default of omitting them would lose the very data that the user
wants back, so the restore fails and asks. Omitted tenants are deleted while the shard adopts its snapshot, before any client can read them. The set is
part of the restore's name, so that a resumed restore cannot omit other tenants on its remaining shards.

## A bug that the test found

Under load, a deleted collection's policy ended while its files were still in the bucket. The likely cause: stopping its job had cancelled a point between
its claim and its release, the removal spared the claimed files, and that counted as a success. A killed node has the same effect, and the purged time
would have advanced too. Such a removal now counts as failed, which the test checks with a planted claim, and a stopped job gets 10 s to finish its step.
