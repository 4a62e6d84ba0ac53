# 1360: Each of several nodes needs another node's join address

## Problem

Two reproductions had a node whose `--join` listed only itself. With a disk from when it was the only node, it served a deleted item and
acknowledged a write that was lost when its peers returned. With an empty disk, `cluster init` created a second cluster.

At that moment the node has the files, options and messages of a valid one-node cluster ([745](745-waits-that-remain.md)). A copy that was made while
the node was alone cannot record the later growth, whatever the options were then. Only the options at the start differ between the two histories,
so the cluster must make sure that they do.

## Options

| Option | Verdict |
|---|---|
| A one-node disk waits for `cluster recover` after each reboot | Every single node would need an operator, and each container's replacement too. |
| The same, only for disks of older releases | It is exact for clusters that grew under 0.3.0, but no old single node could be upgraded by replacing its container. |
| Store the peers' addresses on the disk | The old disk predates them, and the empty one has none. |
| An exposed member exits at its first start with this release | It would stop a rolling upgrade of a running cluster. |
| Refuse to create or grow such a cluster, hold an existing one at version 3, and exit at version 4 | Chosen |

Holding the version makes the exit safe: no node that ran without a join address sees version 4. A warning alone would have left the fault in upgraded clusters.

An address counts as the node's own if it is the advertised one, or if the node's own process answers there. One that does not answer counts as another
node's, because a single voter and `init` both wait for it.

## Cost and limits

A single node needs one restart before it grows. Scripts with one join address for several nodes must add a second.
A cluster at version 3 stays exposed until the operator acts. So does a machine whose options are rolled back together with its disk: that image is
a one-node cluster in every bit, and only a ban on growth would exclude it.

My first version warned on every new single node, which had probed itself as a waiting node. The test of the released data directories found that.

## Tests

`crates/raftvec-cluster/tests/cluster/join_addresses.rs`, each case with no address, the own one and an alias, and
`cluster_with_one_join_address_warns_and_keeps_its_version`.
