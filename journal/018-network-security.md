# 018: Safe network defaults

## Problem

The peer port accepts Raft messages. Whoever can reach it can rewrite any shard, so a node that
listens on a reachable address without authentication is a data loss under default settings.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Off loopback without credentials | warn; an `--insecure` flag; refuse | Refuse, before binding. A flag ends up in copied command lines. |
| Peers | a shared secret in a header; mutual TLS | Mutual TLS. The client API key must not open the peer port, and the traffic needs encryption anyway. |
| Certificates | one for all nodes; one for each host | One for each host, so that ordinary HTTPS clients can verify the name. `raftvec certs` adds hosts later under the same authority. |
| Forwarded requests | the gRPC port with the API key; the peer port | The peer port. Nodes can then have different keys during a key rotation. |
| Probes | behind the key; open | `/livez` and `/readyz` are open and return one fixed word. `/metrics` names collections, so it needs the key. |
| Expiry | one year; none in practice | The library's far-future default. An expired peer certificate stops a whole cluster at once, and there is no renewal mechanism. Operators with their own authority can supply short-lived files. |

The key is checked before the body is read, so an unauthenticated client cannot use up the memory
budget of 019.

## A wrong guess

We wrote escaping for collection names in metric labels, on the memory that the Prometheus client
does none. Its source shows that the version in use escapes, so ours would have escaped twice.
