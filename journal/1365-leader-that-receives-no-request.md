# 1365: A leader that receives no request transfers its leadership

## Problem

See [1233](1233-leader-without-inbound-connections.md). A leader whose inbound connections were held kept replicating, and no node could forward a write to it.

## Options

| Option | Verdict |
|---|---|
| A follower campaigns after its requests time out | Each append renews the leases, so the pre-vote fails. One follower's broken link must not depose a leader either. |
| A flag in the followers' responses | It changes the protocol for something that the leader can see itself. |
| The leader counts seconds without any peer's request | Chosen. An active follower sends a long poll each second, and a ReadIndex every 200 ms. |

After three such seconds the leader transfers its leadership, over its own connections. It does so only if the other voters serve and are a quorum,
because the successor cannot replicate to it. The planner does not move the leadership back, since a transfer first polls its target.

A quiescent group needs nothing new: its followers watch the leader's node.

## Limits

The leader sees only its peer port. If that works and only its gRPC port is blocked, the writes of proxies and Rust clients still fail
(`tests/known_issues/leader_with_blocked_grpc_port_keeps_leading.py`). Writes through nodes succeed, since those forward to the peer port. No fix was tried.

## Tests

`leader_that_receives_no_request_transfers_its_leadership`, and `leader_that_receives_no_request_stays_if_the_others_are_no_quorum`.
