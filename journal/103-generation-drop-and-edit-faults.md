# 103: Guarding a generation's drop, and edits under faults

## A drop could delete every vector

Only `raftvec generation drop` checked that another generation was complete (074). HTTP and gRPC did
not. The command's check also had two gaps of its own: a write could arrive between the check and the
drop, and it protected only a *complete* generation. One upsert without the deactivated old vector
thus made it droppable, even if the new generation covered nothing else.

| Rule | Verdict |
|---|---|
| Move the command's rule to the server | It keeps the second gap. |
| Refuse exactly if some item would have no vector | It needs a pass over the shard inside the apply loop, and the router cannot check it beforehand. |
| Refuse if a tenant has vectors in it and no other complete generation | Chosen. The counts exist, and it implies the exact rule. |

Each shard applies the rule at the drop's log position. The router first applies it to all shards, so
that one shard's refusal does not follow another's drop. A concurrent write can still cause that, and
the drop is then reported as partly applied, with no item left without a vector.

The cost: a collection whose named vectors are all optional needs `accept_data_loss` to delete one,
and Qdrant's clients cannot send that field.

## Edits under faults

`faults --edits` makes half of the random changes conditional upserts, conditional vector updates and
payload edits. Without the flag, a seed draws the same requests as before. Two assumptions had to go:

- The checker took an item's version for the position of the upsert that its payload names. A payload
  edit assigns a version too, so the position of an upsert with an unknown outcome is now the lowest
  version that was read.
- An edit's effect does not reveal its position, so it is retried until it is acknowledged. If one
  shard refused it for an outdated generation, that would never happen. The migration therefore waits
  for the edits in flight after each stage.

Seeds 1 and 2 with 60 faults each had 2,845 and 3,297 acknowledged edits, and no violation.
