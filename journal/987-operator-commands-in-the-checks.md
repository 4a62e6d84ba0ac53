# 987: The operator's commands in the model check and the simulation

## Problem

The simulation had no override, no old disk of a single voter and no replaced machine. Since [155](155-rejoining-without-a-member.md) it also
lost no node beside undetected corruption, or during a demotion that nothing can revoke. The model had the override only as a fixed first step.

## Change

Those two node losses run again. A simulated operator issues a command only if every running voter is stalled in a documented wait. Each run
then ends with one incident: a former single voter's disk, a replaced machine that returns, a power loss with `cluster recover`, or any
number of lost disks with `force-rejoin`. The override may lose only entries that no running replica holds.

The model has the override at any moment, with its epochs, the copy of a peer's log and the replacement of obsolete voters.

Both catch the bugs of [480](480-former-single-voter.md), [481](481-replica-incarnations.md) and [484](484-override-during-catch-up.md) when they
are put back.

## Results

| Check | Result |
|---|---|
| Simulation, seeds 0 to 8,671, on builds that precede the fixes which they led to | [985](985-repair-waited-for-a-lost-donor.md), [986](986-unsynced-incarnation.md), and one error of the harness. An earlier run found [984](984-demoted-voter-hid-an-outage.md). |
| One override; two; two with two empty disks | 0.15 M, 2.5 M and 0.12 M states, no violation |
| A former single voter; obsolete voters, replaced early and late | 0.37 M, 0.001 M and 0.04 M states, no violation |
| Five voters that count the demoted one: a fixed rollback, with atomic and with interleaved polls | 0.008 M and 6.1 M states, no violation |
| The same with a rollback at any moment | The first of five searches has 0.95 M states and no violation. The second was stopped. |

**Not done:** 20,000 seeds on one build. The machine was too busy.

## Wrong guesses

| Guess | Counterexample |
|---|---|
| A marker reveals every rollback after `kill -9`. | Not if the replica was removed and added again since the backup. Beside a second lost disk that exceeds the fault model. |
| The override keeps whatever a responder holds. | Only what it has synced. A leader's unsynced entry can be committed by a lost disk and a silent one. |
| A demotion that the status shows is in effect. | It may be ending, after which a power loss comes before the next demotion. |
