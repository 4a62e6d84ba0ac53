# 401: A proxy followed one seed into another cluster

**Found by.** The independent test of earlier reports.

**Symptom.** After another cluster had started on the address of one of three seeds, the proxy acknowledged writes
there.

**Cause.** Any single seed could change the cached cluster id. Admin commands and forwarded keyed writes carry no
collection UUID, and went to any node without a check.

**Fix.** A new client takes the cluster of most seeds that answer within 500 ms. It changes clusters only if the new
one has most of the known nodes' addresses and no old node answers. A majority of seeds, as first proposed, would
still switch a client that has one seed and is cut off from the other nodes. An admin command or a forwarded write
first fetches its node's topology. A cluster id in `Target` was tried for the write and dropped: older nodes would
ignore it, and it breaks Rust code that builds a `Target`.

**Cost.** One more call for each admin command, and for each keyed write of a tenant's key through a proxy. It
counts against the key's rate limit. A proxy needs a restart for a new cluster on mostly new addresses. A new client
whose only answering seed is foreign cannot detect that.

**Tests.** `cluster_identity.rs` in the client's routing tests.
