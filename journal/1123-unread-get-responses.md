# 1123: Unread responses to GET requests were not charged

**Found by** the independent test of memory limits. 580 unread HTTP/2 responses of `GET points/{id}` with 200 KB,
or 2,900 of `GET /metrics`, aborted a full node.

**Cause.** The first 256 KiB of a response were charged only on the routes that asked for it, because the response to a
write must not be refused. The metrics had no reservation.

**Fix.** Every response to a `GET` of the API or the metrics is charged until it has been sent.

**Cost.** Those requests get 429 while unread responses hold all the memory for responses. Probes do not.

**Test.** `unread_points_stay_within_the_limit_and_admit_a_query_of_many_shards` and `unread_metrics_stay_within_the_limit`.
