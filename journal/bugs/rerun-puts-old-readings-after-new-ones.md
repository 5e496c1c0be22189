# A rerun put old readings after new ones, as new updates
- State: fixed
- Kind: wrong
- Case: `branches/rerun-puts-old-readings-after-new-ones`
- Found by: an independent tester (a model)
- Test: `TestARerunPutsNoOldUpdateAfterANewOne` in `internal/protocol/ledger`

**How it showed.** Readings 11 to 20 were on a branch, and the gauge went on to 30 at the new post. Run again from its first line, it put 11 to 20 after 30, with no origin. Readers kept reading 20.

**Cause.** The post noted that the publisher had gone on from 21, but consulted the note only when its log had a hole. A spare that read the same log made no note at all.

**Fix.** A counter that its publisher has gone past gets `unknown`, with the number to skip, unless the log has it. Every index notes such a jump as it reads. The rescue is exempt, since what it brings is marked as late.

**Not taken.** Publishing them as recovered. They would have no origin, and so would still sort last.

**Cost.** One more look in the index for each offer. If the branch is destroyed, those readings can be sent again only under another name.
