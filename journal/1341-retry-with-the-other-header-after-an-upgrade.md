# A retry with the other header, after an upgrade

## Problem

Cluster versions 1 and 2 record a keyed write under a hash that includes `x-raftvec-tenant`. Version 3 finds the attempt with the
other header only in its tenant-scoped form, which those versions never wrote. After a full-stop upgrade from 0.2.0, two such
retries revived two deleted items on 0.3.0. The 0.2.0 archives showed it too, once the test retried with the header.

## Options

| Option | Result |
|---|---|
| Look up the second of `unscoped_client_ids` as it is | The caller controls that field, so a key for one tenant could read another tenant's recorded result. |
| The same, if the first equals `client_id` | That is true only for unlimited keys, but a caller can compute the scoped id and forge it. It also misses limited keys. |
| **A new field, `alternate_client_id`** | An API key and a layout scope it exactly as they scope `client_id`, so it reaches nothing that `client_id` could not. It adds 18 bytes to a keyed write of a tenant. |

A shard reads it from format version 4, since a follower of 0.3.0 would ignore it. A full-stop upgrade goes directly to 4.
It adds no stored state: records, moves, backups and purges are unchanged. A proxy of 0.3.0 does not send it.
