# A reader of one subject fetched everything since its last match after a reboot
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASubjectsReaderGoesOnFromWhatItHadPassedOver`

**How it showed.** `subscribe --subject --cursor` was restarted with its tablet, 100,000 updates after its last match. The next closure was 150 s late. 89f110f has it too.

**Cause.** [The earlier fix](subject-reader-starts-over-after-a-restart.md) kept what was passed over only in memory, since that place may be on a branch of which nothing was printed.

**Fix.** The cursor file keeps it beside the cursor, with a checksum of the filter. If the node does not know the place, or it is on such a branch, the reader goes back as a running one does.

**Cost.** Earlier releases refuse a cursor file that has this line.
