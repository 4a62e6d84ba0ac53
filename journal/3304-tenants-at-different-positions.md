# 3304: A query of many tenants missed an item that one of them always had

## Problem

Found by independent tests of the API and of the clients' history. A writer copied an item to another tenant and then deleted the original. Up to 12% of the
queries of 100 tenants had no hit.

## Cause

Each tenant was read at its own position, 16 at a time.

## Fix

The tenants of a shard use [one view](3300-one-view-for-each-request.md), which waits for the entries of all tenants. The other reads of a shard wait for the
first, which adds one round trip.

## Test

`query_of_many_tenants_finds_an_item_that_one_of_them_always_has`. Run on 0.4.0, that fails.
