# Some checks ask for less than the promises, and could hide a wrong answer
- State: open
- Kind: promise
- Case: the rows below
- Found by: a reader (a model) of the checks at 89f110f
- Test: no test yet

[The journal](../what-the-checker-excuses.md#not-granted-and-still-there) lists the checker's allowances that are left, with the seeds that fail without each. [The outcomes](outcomes.md) give the state of every row. These gaps lie outside the checker:

| rows | gap |
| --- | --- |
| N120, N155 | The kept trials 9090 and 92001795 pass without the changes that they were kept for. The first was a change to the checker. The second is guarded by `TestAcknowledgementsOutliveTheLossOfEachFileInTurnWhileTheTabletIsOff`, which fails with one file of orders. |
| N124, N125 | Ten earlier cases no longer stage their faults. Nine have Go tests, which their entries name, but those have not been run without their fixes. The tenth is N66. An earlier load script's failures were put down to the script. |
| N129 | CI makes sure of FUSE, namespaces and mounts. A test still skips there if the kernel or the file system lacks something else. |
| N130 | No independent fault test has covered the Android app. |
| N134, N135 | After a promotion, a fork is still dated by when it was told. |
| N146, N148 | An update whose packets survive only on different disks is not owed. A second copy is demanded only beside two disks with no limit. |
| N158, N160 | The campaign's cells charge by the byte, and most planted bugs are caught only by trials that aim at them. |
| N163, N164 | One audit case lets a bare number be sent back, and the audit's nodes seldom stall. |
| N165, N166 | The recorded check does not judge the order of urgent reports, nor that of a tablet which has lost a disk, nor a branch's states. CI does not run it, since its races differ each time, and can meet [an open bug](retry-on-the-losing-side-supersedes-a-newer-value.md). |
| N168 | Of the open bugs' scripts, CI runs only those that replay trials. The rest are long, or depend on the machine's load. |

A second reader (a model) found that these later changes ask for less than before:

- All the audit's scripted cases run with `--no-takeover`.
- A tablet that is catching up counts its live reader towards `rate`.
- `TestAPutAndAGetGoOnAfterTheirNodesRestart` allows a minute without progress, and not a minute in all.
- The audit's three cases of text run only under `--compress-together`, and three bounds on compression are looser.
- Tests of revocation expect a revoked post's honest tail only after `republish`.
- `branch-beyond-quotas` restarts the shedding side, so that it forgets its silent neighbours.
- `TestAnAlarmThatThePostHeardTooIsTheCrews` holds to 30 s only a device that is claimed after its alarm.
- Three planted bugs of revocation each disable more than one guard.
- In the ledger's tests of small disks, nodes that are down have never started. The campaign draws images of disks, and no longer copies.
