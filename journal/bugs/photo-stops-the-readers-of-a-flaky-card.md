# A photo stopped the readers of a tablet whose card kept failing to read
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATabletWhoseReadsKeepFailingStillGivesALargeUpdate`

**How it showed.** A tablet's card failed half of its reads, and still wrote. Its reader stayed before an update of 1 MB for two minutes, with no notice. A card that was quite dead did better. 89f110f has it too.

**Cause.** The update needs about 1,000 packets at once. What was fetched again went to the log, left memory once it was synced, and failed to read again.

**Fix.** While the disk is [flaky](no-takeover-from-a-post-that-cannot-read.md), fetched blocks go to the readers' cache as well. To keep the log's packets in memory was not enough, since those that had not failed yet then failed one at a time.

**Cost.** Up to 29 MB of memory. In three runs the photo took 1, 1 and 8 s.
