# 008: The rejoin rule

## Problem

The same command line must bring a node back on an intact, old, corrupt or empty disk. A replica that
has forgotten a vote or an acknowledgement can elect a leader that lacks acknowledged writes.

## Options

- **A new node id after every loss,** as Raft prescribes. It cannot expose a restored copy, which
  keeps its id.
- **Poll the peers at every start.** A killed replica could then not return while another is down.
- **A marker on tmpfs, and a poll only when it does not match (chosen).** Earlier research
  model-checked this for a fixed membership. `docs/rejoin.md` describes the result.

## Additions to that rule

| Addition | Reason | Found by |
|---|---|---|
| Poll learners too | A learner can hold the only copy of its promotion and campaign with a forgotten vote: two leaders. | reasoning, then the checker |
| A leader never removes itself | It would keep counting forgotten acknowledgements while nobody polls it. | reasoning, then the checker |
| Only voters set the floor | No leader would replicate an entry that only a learner holds. | reasoning |
| The floor never rises | A replica would chase it under steady writes. | reasoning |
| A new learner needs only a confirmed majority | Otherwise a dead voter could never be replaced. | reasoning |
| A majority that knows it lost data waits for the operator | Two replicas that are already at their floor would confirm each other. | reasoning |
| A former single voter also polls its placement | Its own log names nobody who could report that the group has grown. | reasoning |

## Wrong guesses

**A new learner needs no floor.** The argument was that it had never voted. But node ids return to a
group after rebalancing, and the node has then deleted its earlier log. It confirmed at once and helped
to revive an obsolete configuration, losing acknowledged writes. The first model had no such step; the
catalog's random fault test and the simulation (entry 015) found it. A learner now gets a floor. That
alone is not enough: a damaged replica can complete its poll with a stale member and the empty
learner. So an unconfirmed learner's reply names the voters that are admitting it, and they must reply
too. The checker finds the loss without that.

**Abstention is harmless with three voters.** After 27 million states the checker found a deadlock
with every node up. One voter held an abandoned joint configuration, the learner held a later entry
and refused it, and the third vote abstained. A replica no longer abstains while configurations
differ. A small check starts from that state; it fails with the fix reverted.

**`kill -9` keeps unsynced entries.** The first model assumed so, and then could not break one-round
polling. Our log holds entries in memory before it writes them. Requiring a counterexample for each
weakened rule is what exposed the gap.

## Model check

stateright explores abstract Raft around the real `Rejoin` type. It checks one leader per term, that
no committed entry is lost, and that a leader is electable once every node is up. A rollback keeps any
prefix of the log. Except in bootstrap, term 1 starts with a leader. These bounds pass exhaustively:

| Scenario | Terms | Proposals | Rollbacks | States |
|---|---|---|---|---|
| 3 voters | 2 | 1 | 1, any node | 214,106 |
| with a reboot (†) | 2 | 1 | 1, any node | 13,050,190 |
| with more terms (†) | 3 | 2 | 1, any node | 23,984,251 |
| with a delayed append | 2 | 2 | 2, any node | 33,959,337 |
| Snapshots | 2 | 1 | 1, one node | 300,440 |
| with a reboot | 2 | 1 | 1, one node | 16,068,294 |
| Bootstrap | 1 | 1 | 1, any node | 20,947,528 |
| Bootstrap | 2 | 0 | 1, one node | 7,736,555 |
| 2 voters become 3 | 2 | 2 | 1, one node | 1,307,297 |
| 1 voter becomes 2, with 2 reboots | 2 | 4 | 0 | 762,912 |
| A voter is replaced | 1 | 2 | 1, one node | 94,477 |
| from the deadlock's state | 2 | 2 | 1, one node | 13,306 |
| Removed nodes return, one stale candidate | 3 | 3 | 1, one node | 305,660 |

(†) Run before the two membership fixes, which left the first row's count unchanged.

Each of 12 weakened rules gives a counterexample. They include the earlier research's holes, except
the marker that compares log ids; the marker's encoding is outside the model.

Three searches were stopped without a result, and without a violation: bootstrap with two terms and a
proposal (420 s), five voters (400 s), and a whole voter replacement with two terms (23 minutes), which
is the search that found the deadlock. A fourth, snapshots with a reboot and two proposals, was stopped
after 600 s. They remain as ignored tests in the module `unverified`.

The override is not modeled, since it may lose writes.
