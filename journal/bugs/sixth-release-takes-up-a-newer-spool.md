# The sixth release's bridges took up spools that they could not read rightly
- State: fixed
- Kind: wrong
- Case: none
- Found by: a second reader (a model), before any release had it
- Test: `TestTheSixthReleaseLeavesASpoolOfThisOneAlone`

**How it showed.** A waiting message had gained a stamp and a mark of a repeat, and the spool's format was still 2. So a bridge of the sixth release would send it without them, though the changelog says that older releases refuse what a newer one has written.

**Fix.** The format is 3. Those of format 2 are read as they are, and an older bridge leaves the others waiting, and says so.
