# 493: `cluster init` on the only join address creates a second cluster

Shown by the independent tests of consensus and of the operator's tools. The only join address lost its disk, the
other nodes were down, and a script repeated `cluster init`. The intact nodes then exited, and advised starting
them with an empty directory, which would have destroyed the last copies.

The message now says to keep the directory, and names this cause (`disk_of_another_node_or_cluster_is_refused`).

The second cluster is not prevented. A node with an empty disk that joins only itself and hears from nobody is in
exactly the state of a new one-node cluster. Requiring an option would break every script that creates such a
cluster, and a script that repeats the command would repeat the option too. Three join addresses prevent it.
`init_on_the_only_join_address_creates_no_second_cluster` shows the bug, and is expected to fail.
