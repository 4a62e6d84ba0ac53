# 3026: A command behind a local proxy sent its API key to the nodes without TLS

An end-to-end trial ran `generation status` against a proxy on `127.0.0.1:6333`, before a cluster with TLS. A relay recorded the admin key in a plaintext HEADERS frame.

**Cause.** The command chose TLS for the nodes' gRPC ports by the scheme of `--url`, and refused `--tls-dir` with `http`.

**Fix.** `/raftvec/topology` reports `uses_tls`, from the connector of the node or proxy that answers. The command then requires `--tls-dir`, which it now accepts with a loopback
`http` URL.

The same mistake had a second form: `--url http://` with a node's TLS port sent the key in the first request, before the node closed the connection. With `http` and a key, a command
now requests `/livez` without the key first. That costs one round trip.

**Not covered.** A proxy of 0.4.0 omits `uses_tls`, so upgrade it first. A proxy that is started without `--tls-dir` for seeds on loopback addresses passes keys to them in plaintext; it refuses other seeds.

**Test.** `test_command_sends_its_key_to_a_tls_cluster_only_over_tls`.
