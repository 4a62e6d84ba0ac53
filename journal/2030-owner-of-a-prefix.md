# 2030: The owner of a prefix

## Problem

Only the newest record said whose a prefix was, and the first record exists after minutes of uploading. A writer with a predecessor did not check again.
In trials with a slow first upload, two clusters started a continuous backup of the same name in one prefix. Both added points without an error, and
`restore --to-time` returned the other cluster's data for 2 of 5 points. A manual backup was accepted in the same window, and the policy's retention removed it.

## Options

| Design | Verdict |
|---|---|
| Check the newest record again before each commit | Not built. Two first records can still be stored at once, and `start` would succeed for both clusters. |
| A subdirectory for each collection UUID | Not built. A restore would need to choose among them, and a prefix would no longer be a backup directory. |
| An owner object, created conditionally before any upload | Chosen. It costs two small reads for each point and one for each expiry. |

The owner is a line of text that is compared byte by byte and shown in the refusal. It is read before a capture and again before the commit, because an
operator can delete a prefix and give it to another collection while the first policy runs. The check of the newest record remains, for directories
and for a prefix that was copied from one.

The owner of manual backups is a name without a UUID, as in a directory, so that backups continue after a restore. Two clusters that back up the
same name manually into one prefix are therefore still not told apart. A refused `start` or a failed backup can leave an owner; the refusal names the object to delete.

## Events

| Event | Behavior | Test |
|---|---|---|
| Another cluster, collection or kind, before the first record | Refused | `prefix_without_a_record_refuses_another_cluster_collection_or_kind` |
| The owner changes or is damaged | No point is added or removed, and both alerts fire | `running_policy_neither_adds_nor_removes_a_point_after_its_prefix_changes_owner` |
| The collection is deleted | The prefix is released after the last point | `purged_tenant_and_deleted_collection_leave_the_bucket` |
| The same, with a renamed point | The policy remains. It used to end, so the purge time jumped to the present although the point had the data. | `renamed_point_of_a_deleted_collection_keeps_the_purge_time_from_advancing` |

Moves, generations, disks and memory limits do not involve the object.
