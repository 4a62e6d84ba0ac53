# 500: An override of the catalog during an upgrade lost later collections

## Problem

Found by the independent test of the rejoin fixes. After `force-rejoin --catalog` in a cluster of two releases,
a collection was created and written. When the missing voter returned, the collection was deleted.

## Cause

[482](482-catalog-override-without-quorum.md) moved the skip of the lost versions from the command to the catalog
leader. An older leader does not skip them, and a new node ignored the skipped state of an older command. The
returning copy had the greater version, and was imported.

## Fix

The command fails, before any replica is overridden, unless every running node with a catalog replica has accepted
`PrepareOverride`, which older releases reject. A new node also refuses an older node's override of the catalog.
Installing the skipped state again in a mixed cluster was rejected: it would bring back the deletion of 482.

## Cost and limits

The operator must upgrade the running nodes first. An older node hides the refusal, and reports only the older
replicas that it has overridden; those behave as in their release. From reading the code, the skip is still delayed
until the next upgraded leader if a missing older voter returns and is elected before the skip is committed.

## Tests

`catalog_override_is_refused_until_every_running_replica_is_upgraded`, and with the released binary
`catalog_override_has_no_effect_until_the_running_voters_are_upgraded`.
