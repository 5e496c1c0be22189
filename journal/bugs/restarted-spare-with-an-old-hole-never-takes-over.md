# A restarted spare never took over beyond a hole that the post had too
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestARestartedSpareTakesOverBeyondAHoleThatThePostHadResumedOver`

**How it showed.** One packet was lost on every disk, and the post had resumed beyond it. Post and spare lost power, and only the spare returned. It never bid.

**Cause.** A spare may take over with the holes that the post has too, but knew of those only in memory. Before [an earlier fix](spare-stops-a-post-resuming-over-a-hole.md) it could get its bid in before it had noticed the hole.

**A wrong guess.** To refuse only holes in the present term passed the finder's script, by that same race, and failed the test.

**Fix.** The spare saves those holes with its state whenever they change. That costs one write for each change.
