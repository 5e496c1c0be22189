# An answered SOS was listed as unseen while a branch was recovered
- State: fixed
- Kind: wrong
- Case: `shift/answered-sos-stands-again-when-the-parts-meet`
- Found by: a tester (a model)
- Test: `TestAListIsNotSureOfACallWhoseMarkIsOnAStrandedBranch`

**How it showed.** For 23 s after a split had healed, `tidecast sos` said NOT SEEN with no remark.

**Cause.** The tablet sends its call again at once, and the mark waits its turn in the branch.

**Fix.** The list is in doubt while any branch is stranded, and says so. The call still rings until its mark has come, which is the safe error.

**What it cost.** Nothing.
