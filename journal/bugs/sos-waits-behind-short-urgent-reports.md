# An SOS waits for minutes behind its tablet's backlog of short urgent reports
- State: fixed
- Kind: hang
- Case: its test
- Found by: the developer (a model) who let short reports pass long ones
- Test: `TestABacklogOfShortUrgentReportsDoesNotHoldAnSOSForLong` in `internal/lab/sim`

Behind 600 urgent reports of 700 bytes, an SOS waited about two minutes.

**Cause.** A tablet's ration is 4 KiB a second. Short reports never pass each other, since "SOS" and "We are safe" must keep their order.

**Fix.** After 10 s at the limit, short reports have 64 KiB a second while no other update waits at the post. That SOS now takes under 15 s. [The options](../what-neighbours-keep.md) are in the journal.

**Cost.** A stolen tablet can publish 16 times as many alarms on a site with room to spare. Where the stream is full, the wait is as before.
