# `publish --follow` took an old file for the newest once it was zipped
- State: fixed
- Kind: wrong
- Case: `record5/follow-takes-a-zipped-old-file-for-the-newest`
- Found by: an independent tester (a model)
- Test: `TestAnOldFileThatIsZippedAnewKeepsItsPlace` in `internal/host/logtail`

**How it showed.** Files named `gauges_N.log` were zipped three nights later. Those from before the command's start were then published among the live readings, or came twice. 89f110f has it too.

**Cause.** Such earlier files were known by their times alone, and a zip has a new one.

**Fix.** They are known by their text, like every other file, and the list of times is gone. A zip's time is the one inside it. See [a file's place in a log](../a-files-place-in-a-log.md).

**Cost.** Each earlier file is read once, stays open, and takes about 900 bytes of the position, as a file with a usual name does.
