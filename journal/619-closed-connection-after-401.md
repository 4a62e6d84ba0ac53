# 619: A request after a 401 lost its connection

Found by a run of CI.

## Symptom

`test_every_route_needs_its_role_and_tenant` failed once with "Server disconnected without sending a response".

## Cause

A refusal for a missing key does not read the body. If the body has not arrived by then, hyper closes the connection after the response, and the client may already have sent its next request on it. This cause comes from reading: two reruns passed.

## Fix

The refusals that precede a route have `Connection: close`. Reading the body first would let a caller without a key send 64 MiB.

## Tests

`test_refusal_before_the_body_announces_that_the_connection_closes`
