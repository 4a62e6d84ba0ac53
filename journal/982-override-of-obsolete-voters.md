# 982: The override could not resume a log of former voters

## Problem

Found by the independent test of consensus. A disk was copied with three replicas, and restored after the shard had shrunk to one.
`force-rejoin` could not resume it.

## Cause

The override kept the log's configuration, whose other voters had deleted their replicas.

## Fix

The command passes the placement's voters. If the greatest log's voters can never form a quorum again, and a majority of the placement's
answers, the replica with that log appends a configuration of the placement's voters. A voter counts as gone only if it replies that
it stores no replica, or has been removed from the cluster. Silence proves nothing, so no leader of the old configuration can exist.

Several replicas can append the entry, so its log id depends only on the preceding one: the same term, with its bit 31 set. No leader
has such a term.

| Rejected option | Reason |
|---|---|
| A term of the new override epoch | A replica that appends late outranks a leader that was elected meanwhile. The model check loses an entry. |
| Opening empty replicas on the former voters | They may have left the cluster. |

## Cost and limits

One more request to each node outside the placement, under the override only. A former voter of an earlier release rejects it, and
counts as silent.

## Tests

`override_replaces_voters_that_were_removed_from_the_cluster`, `override_replaces_former_voters_only_once_they_cannot_form_a_quorum`,
`override_resumes_a_log_whose_voters_have_left_the_shard`, and the model checks in `override_checks.rs`.
