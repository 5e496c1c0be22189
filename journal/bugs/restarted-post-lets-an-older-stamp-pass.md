# A restarted post passed older stamped values as the latest
- State: fixed
- Kind: wrong
- Case: `trace/restarted-post-lets-an-older-stamp-pass`
- Found by: a tester (a model)
- Test: `TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer`

**How it showed.** With 30,000 subjects, a reader of the stream showed all 40 closed roads as open, for good.

**Cause.** The post numbered stamped updates before it had read its table, marked them only `unjudged`, and the manual told readers to apply those.

**Fix.** They wait for the table. An urgent one waits for 2 s at most, and the manual says to compare the stamps of an `unjudged` update. [The design](../answers-wait-for-the-table.md) has the options.

**What it cost.** After a restart or a takeover, routine updates with subjects and routine reports are turned away for a retry until the post has read its table.
