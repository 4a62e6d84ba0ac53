# 765: A purge that stalled after an upgrade

Found by the independent test of the operator's tools.

## Symptom

A tenant was deleted while only one replica ran the new release. The status then waited for a purge that no leader started.

## Cause

Each replica derives the request when it applies the deletion. A replica of 0.1.0 records none, and later leads.

## Fix

The entry with which a shard reaches cluster version 3 requests a purge if the shard has ever had a deletion, a move or a declaration. That also removes what the purges of 0.2.0 left (journals 760, 763 and 764). Otherwise it drops a request from version 1. A request at version 2 would stall again under a leader of 0.2.0.

At version 1, a shard with tenants and deletions reports a pending purge, since it cannot know whether it lacks a request.

Cost: one purge of each such shard after the upgrade.

## Tests

`version_3_requests_a_purge_of_earlier_deletions`, `request_of_version_1_that_deleted_nothing_does_not_stay_pending`
