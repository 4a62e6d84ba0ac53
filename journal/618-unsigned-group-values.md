# 618: An unsigned value failed a grouped query

Found by the independent test of the connectors.

## Symptom

One hit with a value of 2^63 or more gave status 400.

## Cause

Its conversion returned an error.

## Fix

The item is in no group, as documented.

## Tests

`item_with_an_unsigned_64_bit_value_is_in_no_group`
