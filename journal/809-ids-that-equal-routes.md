# 809: Seven ids got 405

**Found by.** The independent test of the clients.

**Symptom.** `GET points/count` and six others failed.

**Cause.** Static paths take precedence over `points/{name}` for all methods.

**Fix.** Those paths have a GET handler for the id.

**Cost and limits.** None.

**Tests.** `id_that_equals_a_route_name_is_retrieved`. `test_every_route_is_documented` required the 405, and now
requires the handler's answer.
