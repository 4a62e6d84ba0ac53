# 3305: One request used a deleted collection and its successor

## Problem

Found by independent tests of the router, of writes and of the Rust client. A `recommend` averaged the vectors of two models, and a `points/batch` wrote to
both collections. With its first seed cut off, a proxy reported the deleted spec. A `Search` of the library mixed the two targets of an alias.

## Cause

Only an alias was pinned, and only by the HTTP API. `GET C` took its spec from a node's copy, and never compared it with the collection that then answered.

## Fix

A request stays with the collection that answers first, under any name, and `ReadContext` pins it for the library's callers. A description comes with the spec
of the UUID that gave it. A refusal that depends on the spec, such as that of a shard key, needs the catalog. Without the catalog, a missing or superfluous
tenant therefore gets 503 and not 400.

## Test

`request_does_not_continue_in_a_collection_of_the_same_name`, `tenant_is_refused_only_by_a_collection_that_the_catalog_confirms` and
`search_of_the_library_stays_with_the_collection_that_had_its_example`. They were not run without the fix. The spec of `GET C` behind a partition was checked
only with the script that found it.
