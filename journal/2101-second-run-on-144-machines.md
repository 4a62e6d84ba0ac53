# 2101: The second run on 144 machines

## Question

[The first run](2100-where-the-time-goes-on-144-machines.md) led to cheaper inserts and graph searches, early splits, read replicas before the first query, and early hedges. The last three were tested only in models or
at a thirtieth of the size. Does an undeclared load now finish, and does the target load then hold through a rack's loss?

The causes were the sizes of the largest tables, the memory of real nodes and the hosts' stalls, so the smallest cluster that has them is again the full one. The build is 1a8bf4b6.
