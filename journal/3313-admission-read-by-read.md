# 3313: Under overload, a query of several reads starved

## Problem

Found by an independent test of the router. At twice a node's capacity, 2 to 5% of the queries with 30 examples were answered, and 25 to 46% of the plain ones.

## Cause

Each read drew its own admission rank, so a request had to pass once for each.

## Fix

The reads of a request share one rank, and its examples take one read.

## Test

`reads_of_a_request_have_one_admission_rank`. It was not run without the fix. In one run of the script that found the bug, 43% of the plain queries and 51% of
the others were answered.
