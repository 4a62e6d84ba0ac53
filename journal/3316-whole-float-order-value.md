# 3316: A whole float's order value was an integer

## Problem

Found by an independent test from public bug reports. A typed gRPC client read `order_value.float`, got 0, and paged without end.

## Cause

Shards compare exact numbers, and returned each whole one as an integer.

## Fix

A key with a `float` index returns floats, except for integers that no float equals. Qdrant requires an index for an order. Without one, whole values remain
integers.

## Test

`whole_value_of_a_float_key_is_a_float`. Run on 0.4.0, that fails.
