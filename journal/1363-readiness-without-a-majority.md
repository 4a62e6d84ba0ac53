# 1363: One shard without a majority made every node unready

## Problem

With one of three nodes stopped and an unused collection of two replicas, no node passed `/readyz` for 5 s, and none passed `/readyz?full=true` until the node
returned. The StatefulSet probes the latter, so its Service had no endpoint, although the other collections served.

## Cause

Both probes asked whether each replica serves. That mixes the node's own recovery with the state of its peers.

## Options

| Option | Verdict |
|---|---|
| A shorter stall timeout | It changes only the plain probe, and a restarted node would pass before its election ends. |
| The plain probe in the manifest | An update would continue past a pod whose replicas have not caught up. |
| Exempt a replica that has caught up since its start, while no leader confirms a read index | Chosen |

A rolling restart probes the node that it has just restarted, whose replicas have not caught up, so it still waits. A replica that has a leader and lags is not exempt.
Nor is any replica of a node that reaches neither the catalog nor a shard's leader.

## Limits

A node that restarts during the shard's outage fails the full probe until the outage ends. One probe cannot both hold an update and keep that pod in the Service.
A replica that is cut off from its own group only cannot tell that from a lost majority, and its node stays ready.

## Tests

`crates/raftvec-cluster/tests/cluster/readiness.rs` samples both probes every 10 ms. The container test required the running pod to be unready. It now requires
that of the same pod after its restart.
