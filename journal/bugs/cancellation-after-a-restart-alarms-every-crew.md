# After a restart, the cancellation of one crew's order alarmed every crew
- State: fixed
- Kind: wrong
- Case: `trace/cancellation-after-a-restart-alarms-every-crew`
- Found by: a tester (a model)
- Test: `TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer`

**How it showed.** It had no mark, and every crew was listed as owing an acknowledgement.

**Cause.** Only the table could say whose order it was. While that was unread, the cancellation went to all at once, and `to_unsure` needed an address.

**Fix.** The post finds the order by the packets' skips, which is quicker than reading the table. If that takes 2 s, or the order may be in a hole, the cancellation goes to all, marked `to_unsure`, and its publisher is told.

**What it cost.** Such a cancellation can wait for 2 s. A tablet on the last release shows it with no mark.
