# 611: `is_empty` matched `[null]`

Found by the independent test of the connectors.

## Symptom

A delete by `is_empty` removed items whose array held only nulls.

## Cause

The condition meant "has no value", and arrays are flattened without their nulls.

## Fix

From cluster version 3 it tests a conversion in which an array with any element is one value. Counting only the nulls in arrays would still have matched `[[]]`, which Qdrant does not. A shard compiles filters for the version that its log has reached, so older deletes replay as before.

The independent test of the fix restored a backup of version 2 and deleted at once, before the idle shard had adopted version 3. A leader now raises the version of its log before it evaluates the filter of a write. Reads keep the old meaning until the periodic entry that raises it.

The reference model of the property test had the same mistake, and now follows the documented rule.

Cost: `is_empty` has an automatic index of its own, and no longer uses the declared one.

## Tests

`is_empty_spares_an_array_with_any_element`, `array_of_nulls_is_empty_only_before_format_version_3`
