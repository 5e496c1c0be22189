# A warning of what a later term had stranded ended with a restart
- State: fixed
- Kind: loss
- Case: `rulings/unsure-warning-ends-with-a-night-off`
- Found by: an independent tester (a model)
- Test: `TestAWarningOfWhatALaterTermStrandedOutlastsARestart` in `internal/protocol/ledger`

**How it showed.** After an unsure revocation and a promotion, the post warned of 50 withheld updates. After a night off the warning was gone, with no ruling.

**Cause.** A term that the stream builds on was listed only on a sighting beyond the fork, as in [its neighbour](second-warning-ends-with-a-night-off.md).

**Fix.** A saved mark beyond the fork lists it too.

**Cost.** None.
