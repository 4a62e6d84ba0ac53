# 692: The proxy answered removed keys from its cache

**Found by** the independent test of the clients. A removed key still read `/metrics`, and a key that had gained a
tenant was refused for it.

**Cause.** An answer was used for 10 s. Starting a refresh also reset its age, so concurrent requests used an answer of
any age.

**Fix.** Only a successful verification resets the age. After 2 s, requests wait for one shared verification.

**Cost.** A key that was idle for 2 s pays one more round trip. While no node responds, the proxy of a cluster with keys
refuses `/metrics`. Falling back to the cache would again admit a removed key.

**Test.** `test_proxy_refuses_the_first_requests_with_a_removed_key`.
