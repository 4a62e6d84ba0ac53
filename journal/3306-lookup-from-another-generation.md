# 3306: `lookup_from` searched one generation with the vector of another

## Problem

Found by an independent test of the API. With only the newer generation's model recorded, the least related item was the best hit.

## Cause

The check passed if either generation recorded no model.

## Fix

Two generations of one collection must both record the same model. Between collections, absent models still pass, since Qdrant's users record none, and a
lookup in another collection is its ordinary use.

## Test

`lookup_refuses_another_generation_unless_both_record_one_model`. Run on 0.4.0, that fails.
