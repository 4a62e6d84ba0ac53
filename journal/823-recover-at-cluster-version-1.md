# 823: `cluster recover` was refused during an upgrade from 0.1.0

Found by the independent test of the operator's tools. Two of three nodes were upgraded, and the third did not return
from a power loss. The status advised `cluster recover`, which asked for the lost node's upgrade.

The command required cluster version 2, although it writes nothing that 0.1.0 cannot read. It is now refused only while
a *running* node has 0.1.0, which does not know the request and can be upgraded.

Tests: `recover_resumes_the_upgraded_nodes_at_cluster_version_1`. The model check of the operator's statement now also runs
with the rule of version 1.
