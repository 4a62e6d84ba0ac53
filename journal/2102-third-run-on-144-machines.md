# 2102: The third run on 144 machines

## Question

After [the second run](2101-second-run-on-144-machines.md), moves survive leader changes (2260), read replicas leave memory free (2262), audits have left the queries of large tables (2220),
and the binary is profile-guided (2300). Does the undeclared load now finish without an operator, and does each shard's p99 stay under 50 ms through a rack's loss?

The failures were of 3.9 M-row tables, 8 GB nodes and a split under a load of 150 M rows. One machine holds none of those beside the deployment's traffic, so the cluster is again the full one.
