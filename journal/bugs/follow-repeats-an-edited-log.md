# `publish --follow` published a whole log again after an edit
- State: fixed
- Kind: wrong
- Case: part of N76
- Found by: an independent tester (a model)
- Test: `TestALogThatIsWrittenAnewRepeatsNothing` in `internal/host/logtail`

**How it showed.** A shorter backup that was put back, a deleted line, converted line ends or `tail -n 4` repeated all that was left.

**Cause.** The place was sought by the last 256 bytes alone.

**Fix.** A log that is written anew is [judged by the post's list](../proving-a-line-new.md). If that leaves a doubt, the command stops.

Two parts of this row stay as the manual has them. Lines that `copytruncate` destroys between two looks are in no file. A line over 1 MiB is no update, and is reported.
