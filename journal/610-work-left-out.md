# 610: Unreleased work that was left out

Work after b991dfa failed CI on a full disk, and was never released. Only its bug fixes are taken over: the hang at
the start (journal 604), the corrupt entry that blocked an erasure (journal 607), and the concurrent edit that
`restore-items --overwrite` lost.

| Left out | Reason |
|---|---|
| Crates grouped in directories, and design notes apart from the manual | It fixes nothing, and moves every location that the bug reports name. |
| A smaller index, and a new rule for search margins | A query took 8 to 22% more CPU than in 0.1.0, and most of the recall suite had not run. It also weakened the check of `unlinked_count` in the compatibility tests. |
| Loading snapshots without mapping their files | With all these changes, a warm restart took 0.13 to 0.23 s, against 0.11 to 0.13 s in 0.1.0. |
| Planning the layout of a bulk load | An undeclared load of 150 M vectors took 564 s, but its answers were not checked, and two assertions of the planner were relaxed. |
| Three changes for a catalog that waits with a majority running | A model check did not catch one deliberate bug in them, for an unknown reason. |

That work also showed that three catalog voters cannot have both of these recoveries: (1) A is dead, B reboots, and B
and C continue; (2) A was down, C fails, A returns, and A and B continue. Stop A, copy B's disk, and cut C off. A
returns, and by (2) A and B acknowledge a write. Stop A, restore B, and reconnect C. B and C now observe exactly a slow
reboot of B, so by (1) they continue without the write.
