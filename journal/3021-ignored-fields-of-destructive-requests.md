# 3021: `DELETE /collections/NAME` with a `shard_key` deleted every tenant

An end-to-end trial sent the tenant in the body, and in the URL. Both got 200, and the collection was gone. Only the header `x-raftvec-tenant` was checked.

**Cause.** A route that takes no body never read it, and unknown URL parameters were ignored everywhere. `DELETE R/tenants/NAME` with `points`, and
`deactivate?shard_key=`, had the same effect on a smaller scale.

**Fix.** Every change goes through `Context::write_for_tenant` or `Context::get_admin_client`. Both now refuse a body that the route has not parsed and that has a
field other than null, so a new route cannot forget it. Every method but `GET` refuses a URL parameter outside the five that Qdrant's clients and the manual use.
A `GET` refuses only `shard_key`, because caches and browsers add parameters to those.

The same pass over the routes found and refused four more: a list as the body, which serde assigned to the fields in order, so that `[null, {}, null]` deleted
everything; `set_payload` with `"key": ""`; and the tenant header on `tenant-policy` and `force-rejoin`, which act on all tenants.

**Test.** `field_that_a_route_would_ignore_is_refused`.
