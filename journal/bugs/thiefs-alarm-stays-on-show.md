# A thief's false alarm or marker can stay on show as NOT CONFIRMED
- State: open
- Kind: security
- Case: N96
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestATrueAlarmThatAThiefRecoveredStaysAndHisFalseOnesGo` in `internal/api/bridge/cotout`, which pins it, and for the part that is fixed `TestACallThatAThiefMadeUpGoes` and `TestAThiefsOrderIsWithdrawnThoughTheNodeHasForgottenHisTerm` in `internal/api/livemap` and `TestAReportThatAPostHasChangedIsNotSigned` in `internal/node`

A thief's false alarm or marker stays on show, as NOT CONFIRMED, if it [names a missing branch](honest-event-that-a-thief-recovered-is-taken-back.md). So it does if the revocation was unsure, if part of the term was republished, or if [the node forgot the term first](thiefs-alarm-stays-once-its-term-is-forgotten.md).

**Fixed: the made-up SOS.** It was never withdrawn, since to take back crews' calls [withdrew a true one](real-sos-is-marked-withdrawn.md). The log has the sender's own signature on each urgent report.
A node now checks that for its readers (`signed`), and the screens spare just those calls. One from a release that did not sign is marked WITHDRAWN, with the advice to ask the crew.

**Fixed: a forgotten term on the map.** Only `cot-out` saved whose a term was. So on a map whose node had forgotten the term, a thief's order stayed however long the map had had it. The picture now keeps that key, and both screens ask through one function.
The map asks before it takes a term's first update from the stream (`TestAThiefsOrderIsWithdrawnThoughTheNodeForgetsHisTermAtOnce`), and within 2 s for one that only the state has given.

**What is left.** In each of the four cases a screen has the same updates and verdicts for a true event of the post's. A cure needs a proof of origin for each recovered update, such as its first signed packets. That has not been built.

By reading, the last three cases all need a node that has forgotten the term, with no tablet in reach that knows it. Any other node's notice goes by whether the update is withheld.

| case | it lasts until | can it be mended? |
| --- | --- | --- |
| A missing branch is named | That branch is back | Yes, so no proof is offered. Each node would need the branch's own packets before it delivered their copies. A holder's word would not do, since the holder may leave before it gives it. |
| The revocation was unsure | A working post lists the key's terms | Not before that: the term may be an honest restart that the revoking node had missed. No second reader has checked this. |
| A part was republished | The term's opening comes | It comes with the ruling, from any node that has that. |
| The node forgot the term first | A tablet of that side returns | Yes, by asking whose a term is before its first update is shown, which the map now does for the stream. `cot-out` still asks up to a quarter of a second later. |

A time limit on NOT CONFIRMED is no cure, since it would cancel a true alarm whose holders are away for longer. Nor can a screen check an origin by itself: the first post signed whole packets, and readers are given only updates.
