# 684: The dashboard was green while queries were refused

**Found by** the independent test of the dashboard.

**Causes.** A rate limit on the gRPC path, which a proxy uses, was not counted. `GENERATION_INCOMPLETE` counted as a
served read.

**Fix.** Both are refusals. These false statements were corrected too, without tests of their own: "0/s" before the first
measurement; rates computed from the counts of a previous process; "growth is refused" for one full disk; "Most on" for
the node that only reports a follower's shortage; and a former leader named as the current one.

**Left.** The page cannot see a proxy's own responses, and item counts include a moving tenant's copies; docs/dashboard.md
says so. Invalid keys stay uncounted, since anyone could otherwise turn the page red. A rate-limited viewer's own refusals
are real, and count.

**Test.** `test_refused_queries_of_a_proxy_are_shown`, in Chromium.
