# An index that the last release had saved hid reports' first copies
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestAnEarlierReleasesIndexIsNotAskedForFirstCopies` in `internal/host/stick`

**How it showed.** It was found by reading. After the last release has exported to a stick, `read` would date a report that two posts had accepted by the later of them.

**Cause.** That release saves the stick's index without the places of first copies, and an entry with none was taken to have none.

**Fix.** The index says whether it lists them. If not, its entries from the first forced term on are ignored, and the next export makes them again.

**What it cost.** Until then a search by time reads that part of the stick whole.
