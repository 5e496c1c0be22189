# A deletion that had waited a second did not end an alarm from a clock that was ahead

- State: fixed
- Kind: wrong
- Case: none
- Found by: a test, on a busy machine
- Test: `TestADeletionThatHasWaitedEndsAnAlarmFromAClockThatIsAheadOnlyIfItWasHeardLater`

**How it showed.** `TestALateAlarmCanBeDeletedWhateverTheClocksSay` failed once under load. An alarm with no stamp stayed in the state after its deletion.

**Cause.** An event that has waited in its bridge is ordered against one with no stamp by their times of arrival. The alarm's was an hour ahead, so the deletion seemed the earlier.

**Fix.** A time of arrival that is after the event's own publication is wrong. Another bridge's event now counts as later if its clock and its stamp both say that the stream had the first by then.

**What it cost.** Nothing that was measured.
