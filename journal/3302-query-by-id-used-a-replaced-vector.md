# 3302: A query by id searched with a replaced vector

## Problem

Found by an independent test of the router. About 20% of the answers ranked the new items by the example's old vector.

## Cause

The examples were read one by one, before the search.

## Fix

The examples and the search use [one view](3300-one-view-for-each-request.md). All examples of a part now come from one get for each tenant, and not from up to
201, because they would all have gone to one replica.

## Test

`query_by_id_searches_the_state_that_has_its_example`. Run on 0.4.0, that fails.
