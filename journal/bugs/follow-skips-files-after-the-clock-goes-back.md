# After a clock was set back, `publish --follow` skipped whole files in silence
- State: fixed
- Kind: loss
- Case: `record3/follow-skips-files-after-the-clock-goes-back`
- Found by: an independent tester (a model)
- Test: `TestAClockThatIsSetBackHidesNoFileOfALearntName`

**How it showed.** Old files were named like `gauges_3.log`. While the command was stopped, the logger's clock went back an hour, and it rotated four times. 150 of 350 lines were never published.

**Cause.** When the command learns a naming, it leaves out the files that were there before. It knew those as "older than this time", and new files then were.

**Fix.** It lists those files once, and leaves out only them. A position of the last release gets its list at its first look. At first the list had their times, which [zipping changes](follow-takes-a-zipped-old-file-for-the-newest.md), so it now has their text.

**Cost.** About 900 bytes of the position for each such file.
