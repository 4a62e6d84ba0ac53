# 1131: The status advised a command that does not end the wait

## Problem

Found while reading the statuses of [1130](1130-commit-position-after-override.md). A replica has a damaged snapshot, one peer is lost, and the
other lags behind its trimmed log. It waits for intact copies, and `cluster status` advised `cluster recover`. Only `force-rejoin` ends that wait.

## Cause

The advice counts the replicas that report lost data, and that flag described only the log.

## Fix

A replica that waits before its load reports lost data. The simulated operator issues the override for such a replica only if no running
peer can repair it.

## Cost

None.

## Test

`replica_that_waits_for_intact_copies_reports_lost_data_and_needs_the_override`.
