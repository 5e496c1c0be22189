# Readings that a second broker's bridge had borrowed came twice
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestWhatAPostTookFromAStoppedBridgeComesOnceThoughAnotherBorrowsIt` in `test/system/bridges`

**How it showed.** Two bridges with one folder were stopped while the post had no tablets. All 20 readings that the post had taken from the second came twice if the first started first. No release had this.

**Cause.** The borrower found them in the stream, could not tell them from another bridge's equal ones, and marked them to be taken anew from their broker.

**Fix.** A borrowed reading that was offered goes under its own publisher and counter, which the post takes only once.

**Cost.** None.
