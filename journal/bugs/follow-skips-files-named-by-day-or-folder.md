# `publish --follow` skipped files that were named by the day or the month, in silence
- State: fixed
- Kind: loss
- Case: `record3/follow-skips-files-named-by-day-or-folder`
- Found by: an independent tester (a model)
- Test: `TestFilesThatAreNamedByTheDayOrMonthAreReadAfterAStop`, `TestNamesThatFollowNoRuleGetAWarningAfterAStop`

**How it showed.** Old files were named like `gauges.log.Mon`. After a stop of four rotations, 150 of 350 lines were never published.

**Cause.** Only digits could vary within a learnt naming. So each name was a naming of its own, and the command found only the file that it had been reading.

**Fix.** English names of days and months vary too. If the command finds, after a stop, that the log has gone to a name which fits no naming so far, it warns that later files may be unread. It cannot tell those from other programs' files.

**Cost.** That warning comes even if the log was rotated only once.

**A fault of the first fix.** Another tester followed `sun.log`, and got the lines of `sat_1.log` too. The words of the log's own name no longer vary (`TestADayInTheLogsOwnNameDoesNotStandForAnother`).
