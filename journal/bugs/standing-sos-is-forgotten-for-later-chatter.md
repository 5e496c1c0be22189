# With no post, later chatter pushed a standing SOS off the tablets
- State: fixed
- Kind: wrong
- Case: `heard/standing-sos-is-forgotten-for-later-chatter`
- Found by: a tester (a model)
- Test: `TestACallStandsUntilItsEndWhateverElseIsSaid`, `TestAFloodOfCallsCrowdsOutNoOtherCrewsReport`, `TestAKeeperGivesUpChatterBeforeACall`

**How it showed.** Seven crews sent 150 urgent notes each. Five tablets of eight dropped the SOS before them, and a newcomer never got it.

**Cause.** A full shelf dropped the oldest report of its heaviest author, and a caller's oldest is its call. A keeper's disk had the same rule.

**Fix.** Both drop calls last. See [one answer to what a call is](../what-is-a-call.md).

**What it cost.** An author with over 16 calls loses that protection, so that a thief cannot crowd out all else.
