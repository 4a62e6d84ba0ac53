# 3307: A session forgot what its `lookup_from` had read

## Problem

Found by an independent test of the router. After a lookup's 404, the session read the deleted item from a replica that was cut off.

## Cause

Each lookup had a session of its own, whose token was dropped.

## Fix

A request has one lookup session for each collection. Its token joins the response's, or the header's tokens of other collections.

## Test

`token_covers_what_a_lookup_has_read`. Run on 0.4.0, that fails.
