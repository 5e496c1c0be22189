# An upgraded post missed the calls and removals at the end of its old log
- State: fixed
- Kind: wrong
- Case: `releases/upgraded-post-misreads-the-calls`
- Found by: a tester (a model)
- Test: `TestAReaderOfEndsGetsTheRoutineTailOfAnEarlierReleasesLog`

**How it showed.** Until it published something, it listed a call that had been removed, and lacked a routine one that stood.

**Cause.** A reader of ends stopped where the mark said that the last urgent update was. The earlier release's mark had not counted ends.

**Fix.** A new reader of ends starts from the last packet, if the node has that, since it says whether its post counted them.

**What it cost.** One packet is read from the disk for each such reader.
