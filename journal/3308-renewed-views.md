# 3308: A client could keep a view forever

## Problem

Found by an independent test of the core. A native client that repeated a query on a retained view still got a deleted item after 40 s, and another tenant's
purge waited.

## Cause

Each read extended the view's expiry.

## Fix

A view has a lifetime of 20 s from the last read that found it to be the newest, or 500 ms while memory is exhausted. The earlier 5 s would have failed slow
grouped queries, which now need a view. Apply also releases expired views, since maintenance can be starved.

A full table declined new views, so its queries repeated until their timeouts. It now has 1,024 entries, and evicts the one that expires first.
[1740](1740-statistics-across-shards.md) had rejected evicting the oldest, but most entries belong to requests that have ended, and a request that starts again
asks for a longer retention. After five lost views it gets `OVERLOADED`.

## Test

`renewals_do_not_extend_the_lifetime_of_a_replaced_view` and `full_table_evicts_the_view_that_expires_first`, with a simulated clock. They were not run without
the fix, whose table had no clock parameter.
