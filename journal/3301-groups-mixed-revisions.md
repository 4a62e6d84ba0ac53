# 3301: A group had two revisions of a replaced article

## Problem

Found by independent tests of the API and of the clients' history. Under atomic replacements, about 40% of the grouped queries had passages of two revisions in
one group.

## Cause

Each round was a read of its own, and its hits joined those of the earlier rounds.

## Fix

All rounds use [one view](3300-one-view-for-each-request.md) of each shard.

## Test

`group_has_one_revision_of_a_replaced_article` and `grouped_query_has_one_revision_while_its_tenant_moves`. Run on 0.4.0, that fails.
