# 3315: A tenant was listed with its items after its 404

## Problem

Found by an independent check of the clients' history. While a large tenant was deleted in steps, a count got 404, and a later listing had 200,000 items.

## Cause

The first entry sets the deletion mark, which reads of items took from the newest view. Descriptions took the record from before the write.

## Fix

Descriptions show a marked tenant without items, so the deletion is visible to all reads from its first entry, which has committed it. Setting the mark in the
last step would have changed apply and the stored progress.

## Test

`tenant_whose_reads_fail_during_its_deletion_is_not_described`. With the fix reverted, it fails.
