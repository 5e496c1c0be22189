# `publish --follow` passed over a file whose name it did not know
- State: fixed
- Kind: loss
- Case: `clients/follow-misses-files-with-the-date-inside`, `operator/follow-misreads-other-rotations`
- Found by: an independent tester (a model)
- Test: `TestFollowingFindsOldFilesThatKeepTheirExtension`, `TestFollowingMissesNoFileOfAnUnknownNameInSilence`, `TestFollowingGoesOnInALongerCopyOfTheLog`, `TestFollowingStaysWithTheLogWhenTheClockIsSetBack` and `TestFollowingFindsOutALogThatWasEmptiedAndHasGrownAgain` in `internal/host/logtail`

**How it showed.** The logger named old files `gauges-2027-01-05.log`, and started two new ones while the post was down. The middle file was never published, and nothing was said.

**Cause.** Only names that begin with the log's whole name were listed, and a present file that had left the list was taken for deleted.

**Fix.** A date or a `.N` may stand before the extension. A file that leaves the list is looked for by its identity, on Linux in any folder. If a newer file that is named like it lies
beside it, the run ends with that name.

Review of the same guess found three more faults, each seen in its test. A log that was replaced by a longer copy, as rsync does, was published again from its start: it now goes on where it was.
After a clock was set back, the log itself could be taken for an old file. A log that was emptied and grew past its old length while the post was down was read on from the middle: its last bytes are now compared.

**Wrong turns.** Listing `gauges-2.log` was rejected, since that may be another gauge's log. So was stopping whenever the file has an unknown name, which would end runs that miss nothing.

**Cost.** A log that is deleted, and comes back with all the same lines at its start, is taken for a copy. The command says so, and a second run would count them in the same way.
Where counts rise with time, two new files while the post is down still end the run with an error.
