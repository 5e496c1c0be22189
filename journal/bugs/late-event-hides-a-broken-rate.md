# A fault in the last second hid 199 s of missed rate
- State: fixed
- Kind: wrong
- Case: `lab/late-event-hides-a-broken-rate`
- Found by: an independent tester (a model)
- Test: `TestALateEventHidesNothingThatCameBeforeIt`, `TestEverySpellIsJudgedAndNoneForTheFaultThatEndsIt` and `TestABranchTakesBackNothingThatAnEarlierSpellDelivered` in `internal/lab/check`

**How it showed.** A run that carried 150 of 280 updates a second failed, and passed once a tablet crashed at 199 s of 200.

**Cause.** The checker judged only what followed the last event.

**Fix.** It now finds every calm spell, and judges each from its 60th second. The world lists its unrest as intervals, and the boxes' mishaps are added to them.

**What that needed.** A reader's curve used to be the history that it ends with, so a later branch would have made an earlier spell's deliveries vanish. Each spell is judged on the readers as they stood at its end. An update whose 5 s are cut short by the next fault is not counted. The pairs in reach are kept for each spell, and not only for the end.

**What it uncovered.** The test of a frozen reader ended with an event that did nothing, only to keep ten minutes from being judged. A frozen reader is now in the records, as the fault that it is.

**Cost.** `result.json` gains `spells`. Its `settled` is the worst of them, and no longer the last.
