# 3105: Two overrides of the catalog assigned the same group ids

## Problem

Found by an independent test of replication. The catalog was overridden twice from the same state, and collections were created after each. A node of the
first override returned, and answered for a new collection with the items of one that had been given up.

## Cause

Each override added 1,000,000 to `next_group_id` and `next_node_id`, so both continued with the same ids.

## Fix

The ids continue from the override's epoch times 1,000,000, as the catalog's version does. They stay below 2^53. The leader computes the state and
commits it whole, so what apply does has not changed.

Storing the collection's UUID with each log would be a second defense, and was not done. It matters only for two overrides in the same second, or with reset clocks.

## Cost

Ids that are assigned after an override of the catalog have 16 digits.

## Test

`overrides_of_the_same_state_assign_different_ids`. It was not run without the fix, under which both ids are equal.
