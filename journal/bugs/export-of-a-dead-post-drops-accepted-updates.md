# A killed post's disk lacked the mark of what it had just accepted
- State: fixed
- Kind: loss
- Case: `operator/export-of-a-dead-post-drops-accepted-updates`, `leads/killed-post-takes-back-what-it-delivered`, K7
- Found by: an independent tester (a model)
- Test: `TestAPostCanDeliverAllThatItAcceptedAfterAPowerCutAlone` in `internal/protocol/ledger`

The post accepted a batch and was killed. Its export had 50 of 90 updates, and started alone it delivered fewer than before. Trial 8001357 is the same.

**Cause.** The post saved its own mark up to 2 s after it had answered. The export stopped at the saved mark, and dropped the rest in silence.

**Fix.** The post saves its mark before it answers. That leaves tablets, and folders that an earlier release wrote, with accepted packets beyond the mark. So an export now carries
those too, and `read` counts them and fails without printing them (`TestUpdatesThatAreNotAcceptedAreNotReadFromAStick`). Any later export that brings the mark makes them readable.

**Wrong turn.** I first left off what a post held beyond its recorded length, since nobody could have seen that. But [a restored record](restored-post-deletes-its-newer-segments.md)
is older than its log, and the export would have hidden whole segments.

**Cost.** A stick may hold packets that were never accepted. Like a tablet's, they come back as recovered if a later term leaves them out. See also [the missing end](read-is-silent-about-a-missing-end.md).
