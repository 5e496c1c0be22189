# Some checks ask for less than the promises, and could hide a wrong answer
- State: open
- Kind: wrong
- Case: the rows below
- Found by: a reader (a model) of the checks at 89f110f
- Test: `TestAStateOnABranchThatNoReaderHadIsJudged` in `internal/lab/check`, which skips while N144 shows

[The journal](../what-the-checker-excuses.md) says which allowances have gone, and which the promises grant. These are left:

| rows | gap |
| --- | --- |
| N140 | A node whose reader is held up has an order once its own count has passed it. |
| N144 | In a run that may have a branch or a hole, a state on a history that no reader had is not compared. In the quick kept trials all of those are thieves' branches, from which the readers look away. |
| N147 | With no post in reach, an update is owed only if its mark is there too. That is [an open bug](holder-with-no-mark-delivers-nothing.md). |
| N151 | In a crowd, `rate` is due only on what copies could carry. Only the simulator's tests of overhearing would see the loss of all group frames. |
| N155 | No trial aims at both files of a report. With no other copy that loss [cannot be noticed](report-and-receipt-vanish-in-silence.md). |
| N125 | An earlier load script's failures were put down to the script. |
| N129 | CI makes sure of FUSE, namespaces and mounts. A test still skips there if the kernel or the file system lacks something else. |
| N130 | No independent fault test has covered the Android app. |
| N134, N135 | After a promotion, a fork is still dated by when it was told. |
| N158, N160 | The campaign's cells charge by the byte, and most planted bugs are caught only by trials that aim at them. |
| N163, N164 | One audit case lets a bare number be sent back, and the audit's nodes seldom stall. |
| N166 | CI runs two of the recorded check's seeds, and none of [the restaged cases](../restaged-cases.md#on-a-busy-machine). |
| N168 | Of the open bugs' scripts, CI runs only those that replay trials. The rest are long, or depend on the machine's load. |
| Sick relays | The checker does not judge `rate`, `delay` or `admission` for a healthy tablet whose only way is through a starved one, or one with a slow card. |

These later changes also ask for less than before. Each was weighed against the promises by a reader (a model) who had not made it, from its description and without putting it back.

| change | verdict |
| --- | --- |
| All the audit's scripted cases run with `--no-takeover`. | Not granted, since sites run with takeovers on. One of the audit's stories and the recorded check have them on. |
| A tablet that is catching up counts its live reader towards `rate`. | Not granted. The promise is on its "in-order rate". |
| `TestAPutAndAGetGoOnAfterTheirNodesRestart` allows a minute without progress, and not a minute in all. | Granted: "a fault may cost time", and a file has no deadline. |
| The audit's three cases of text run only under `--compress-together`, and three bounds on compression are looser. | Granted. `rate` is in packets, and no ratio is promised. |
| Tests of revocation expect a revoked post's honest tail only after `republish`. | Not granted by the letter of `eventual`. It is the cost of [keeping a thief's updates out](K22.md). |
| The checker allows an update to come `again` after a promotion or theft. | Not granted by the letter of `prefix`, but [no fix is possible](value-comes-again-after-a-split.md). |
| `TestAnAlarmThatThePostHeardTooIsTheCrews` holds to 30 s only a device that is claimed after its alarm. | Not judged. The promises do not speak of it. |
| The ledger's stories, and one test of a spare with an unread hole, have the operator forget keys that wait for history which no disk has. | Not granted: they ask less progress, and fewer duplicates. It is the cost of [never guessing that a key is new](lost-keys-are-taken-for-new.md). |
| `TestANumberThatHasComeBackAdmitsNoOtherUpdate` uses a revocation that names the terms which had recovered. Any other needs `republish`. | Not granted, though its verdict is stricter. |
| The audit's `dismiss` waits until the restarted post has its count. | Not granted. It stepped past [a bug](dismissal-after-a-restart-does-not-last.md), which is now fixed and has its own test. |
| Three planted bugs of revocation each disable more than one guard. | No promise is asked less. One guard alone is not tested. |
| In the ledger's tests of small disks, nodes that are down have never started. The campaign draws images of disks, and no longer copies. | No promise is asked less, but fewer faults are drawn. |

The checker owed no neighbour's copy of a revoked member's report. A second reader found that a little wide, since it ignored when the revocation came. It now excuses only a report that may still have been on its way (`TestANeighboursCopyIsOwedThoughItsSenderIsGone`).

A second reader found two of `cot-in`'s tests weaker. The test of a deletion that passes its alarm again fails where it skipped. Two bridges' alerts must now be equal in name and in every byte but the stamp. That is still less than before, since the stamp [has to be each bridge's own](one-slow-clock-lets-a-deletion-end-a-later-alarm.md).
