# Checks of release 0.4.0

| Check | Commit | Result |
|---|---|---|
| Fault suite on six nodes of one shard, 2,000/s for 45 minutes, seed 4101 | `2fbcb801` | Passed, at a load average of 35 to 130: 41 faults with their operations, and all three kinds of data loss. Its audit of 5,412,927 events and 65,433 refunds had no violation |
| [Power loss on real processes](power-loss.md) | `99454199` | No violation |
| [250,000/s on a full window, and with faults](cost-of-the-fixes-of-0.4.0.md) | `fc7a6e6a`, `32cd5c36` | No violation |
| [Review of the changed tests](review-of-tests-for-0.4.0.md) | `28f24e45` | Seven weakened checks were restored |
| 91 cases of the scripts that showed earlier bugs | `c6f4c14a` and later | 89 passed. One needs release 0.1.0, and one a download. 21 others were not run, most of them on exhausted resources |
| Independent tests of the fixes for lost disks, tokens and cursors | | Three bugs after a rollback of two disks, all fixed |
| The same for clocks, upgrades, schema changes and recorded outcomes | | Five bugs, all fixed |
| The same for import and the connector | | Five bugs, all fixed |

The fault suite's commit precedes `confirm-disks`, the guard of a lost position, the bound on window inputs and the testers' fixes.
