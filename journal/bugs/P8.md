# Repeats from before a restart were counted as offered
- State: fixed
- Kind: wrong
- Case: P8
- Found by: an independent tester (a model)
- Test: `TestARepeatFromBeforeTheStartIsNotOffered` in `internal/host/overview`

**How it showed.** A finished `publish --key` that was run again showed 600 offered and 0 accepted.

**Cause.** The tally knows publishers only since the post started.

**Fix.** The first answer to a counter takes its offer back, if that answer is a repeat.

**Cost.** None that was measured.
