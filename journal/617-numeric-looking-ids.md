# 617: `GET points/007` returned item 7

Found by the independent test of the connectors.

## Symptom

The ids `007` and `+7` returned another item.

## Cause

The integer parser accepts a sign and leading zeros.

## Fix

The path is a number only if that number prints as the same text.

## Tests

`id_in_a_path_is_a_number_only_as_a_number_is_printed`
