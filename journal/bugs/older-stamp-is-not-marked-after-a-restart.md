# Just after a restart, a lower stamp was not marked as superseded
- State: fixed
- Kind: wrong
- Case: `programs/older-stamp-is-not-marked-after-a-restart`
- Found by: a tester (a model)
- Test: `TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer`

**How it showed.** With 100,000 subjects, an older "open" followed "closed" with the mark `unjudged`, and nothing put it right.

**Cause.** As in [the same fault with 30,000](restarted-post-lets-an-older-stamp-pass.md).

**Fix.** The update waits until the table is read.

**What it cost.** After a restart or a takeover, routine updates with subjects and routine reports are turned away for a retry until the post has read its table.
