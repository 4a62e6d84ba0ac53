# 3353: No BM25 cursor worked through routers of both releases

## Problem

Found by an independent test of the rolling upgrade. A router of 0.4.0 refused the `statistics` ([3311](3311-cursor-with-idf.md)) from a new router's page,
and a new router refused a cursor without them.

## Fix

Before cluster version 5, a router pages as 0.4.0 does: it neither returns nor requires statistics, so writes can shift the pages until the upgrade ends.
It still uses and returns those that a cursor has, since another router may have learned of the version's rise earlier.
A listing that spans the rise gets one 400, and must start again.

## Test

The tester's script now lists all 20 ids through both orders of routers. CI has `cursors_have_statistics_only_from_cluster_version_5`, which fails with the fix disabled.
