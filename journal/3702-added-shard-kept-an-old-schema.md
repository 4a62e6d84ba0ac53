# 3702: An added shard kept the schema of its first move

## Problem

An independent test of moves rolled an added shard back into its first copy, and kept that copy. The shard then served without a later `uuid` index, tenant policy and generation.
An acknowledged delete by that key removed none of its 4,096 matches, and an upsert recreated a deleted explicit tenant.

## Cause

The recovery skips a shard without a layout, since it has no schema. The adoption took the offered schema only if it kept no rows there, and then recorded a layout, which made the old schema final.

## Fix

From cluster version 5, every adoption that gives a shard its first layout first adopts the schema, by the rules of [3700](3700-adoption-deleted-vectors.md). A shard that has later
generations than the offered ones keeps those, and takes the payload indexes and the policy. A shard that has gained a schema since the command read it no longer takes the offered one.

Recovering the schema at the override lost: the shard ignores changes until it has a layout, so it would miss those of the quarantine, which can last days.

## Limit

A change for all tenants that applies between the command's read of the schemas and its adoption, usually milliseconds, still misses the shard. Repeating the change repairs that. This follows from the code and was not run.

## Test

`added_shard_regains_the_changes_from_before_and_during_its_quarantine`.
It failed in a build with the fix disabled.
