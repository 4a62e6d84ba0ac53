# 693: A node without keys accepted a foreign `Host`

**Found by** the review of the journal, and shown by the independent test of the clients. A page whose name is rebound
to a loopback address sends a GET without `Origin`, which was the only header that was checked.

**Fix.** Without keys and TLS, a node or proxy requires an IP address, a `localhost` name, or its own configured name.
TLS already defeats rebinding, browsers cannot speak plaintext gRPC, and the probes reveal nothing, so those are exempt.

**Cost.** Another name for a loopback address must be given in `--advertise-http-addr`.

**Test.** `test_servers_without_keys_refuse_a_foreign_host`.
