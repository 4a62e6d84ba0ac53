# 3704: `quarantine keep` deactivated all generations of a tenant

## Problem

An independent test of moves rolled an added shard back to before its first move, and kept the tenant's only copy. Its only generation was then inactive: requests without
a vector name got 409, and an upsert without a vector was stored.

## Cause

A tenant keeps the activations that its copy's shards have in common. A shard without a schema reported none, which the adoption took for a deliberate deactivation.

## Fix

Such a shard counts with the defaults of the schema that it is about to adopt. This changes only the plan, so it needs no cluster version.
Treating an empty set as the defaults in apply lost: a tenant may have deactivated everything on purpose.

## Test

`tenant_whose_added_shard_lost_its_whole_move_has_the_default_activations`.
It failed in a build with the fix disabled.
