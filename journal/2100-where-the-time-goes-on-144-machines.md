# 2100: Where the time goes on 144 machines

## Question

Does the brief's load hold through a rack's loss on separate, unequal machines, with no tenant declared? If it does not, where does the time go?

`peak` cannot answer that. It has a thirty-third of the rows, so its largest tables have no graph, and its nodes are equal and share loopback. A rehearsal
on 18 machines predicted nothing in journals 107 and 147, because the busiest shards' load grows with the deployment. So the smallest cluster that answers
it is the full one: 144 nodes of 2 cores, and ten load generators of 8.

The build is a6428ad0, whose `peak` is not valid at 25,000 queries/s. The run is made anyway, to choose what to speed up.
