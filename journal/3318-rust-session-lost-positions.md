# 3318: A Rust session returned an item that its HTTP session had deleted

## Problem

Found by an independent test of the clients. The session deleted an item of a split tenant, used another collection, and passed its header to a Rust session.
In 40 of 100 trials, its second read on a lagging follower returned the item.

## Cause

Parsing the header discarded its tokens of other collections. The first read was linearizable, but its response had a moved tenant's old position of another
shard, which then stood in for the lost one. Only the HTTP API retained such tokens.

## Fix

`SessionToken.other_tokens` is a field of the message, with the encoding that the header already had. `Session` retains, bounds and returns those tokens, and
the HTTP API has no logic of its own for them. A session that has used over 16 other collections reads linearizably from then on, in Rust too.

Marking dependencies in the token would also protect native clients that discard their positions, but changes every response. The manual now tells them to keep
the positions.

## Test

`position_survives_the_sessions_of_other_collections_and_their_text_form`. It was not run without the fix.
