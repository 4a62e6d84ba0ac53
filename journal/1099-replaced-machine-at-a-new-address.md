# 1099: A replaced machine at a new address does not wait for its replacement (open)

**Found by** the independent test of the fixes of restarts.

**Symptom.** The replacement had the old machine's address, and paused for 8 s. The old machine started at another address and
took its name back at once, so the replacement exited. No item was lost at replication factor 3.

**Cause.** A replacement with the same address leaves the catalog unchanged. So the old machine's start equals an ordinary change of
address, which needs only one missed probe.

**Designs.** None was built.

| Design | Obstacle |
|---|---|
| Wait 30 s at every change of address | It delays every restart of a pod that gets a new address. |
| Wait only if the former address accepts a connection | It covers a pause, but no partition or restart. |
| Record an id of the disk in the node's catalog record | It should work. It changes the formats of the catalog and the node file. |

**Test.** The expected failure `replaced_machine_with_new_address_does_not_wait.py`.
