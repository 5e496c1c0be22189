# On a screen that had read its first try, a retry beside a hole still ended a later SOS
- State: fixed
- Kind: wrong
- Case: an SOS, "safe", a lost log file and disk, a new SOS, and a retry of that "safe"
- Found by: an independent tester (a model), on real nodes
- Test: `TestARetryWhoseFirstTryTheScreenHasEndsNoSOSAndThatIsShownOnce` and `TestAnSOSThatComesAgainStandsWhereItsFirstCopyWasEnded`

**How it showed.** The SOS left every map and ATAK, with no mark. That was after [the retry's doubt](retry-beside-a-hole-holds-its-subject.md) had been built and read by a second reader. Once the hole was filled, the SOS came `again`, and was shown and listed twice.

**Cause.** A sure copy of a report beats a doubtful one, so that the state can settle a doubt. But the first try is a sure copy too, and the state named that report as the latest. So the picture held an old, sure "safe" to be the latest.
No test had given a screen the first try, since the post had lost it. In real life the screens have usually read it.

**Fix.** A subject's latest is in doubt if any copy of it under another number is. And a crew's message that comes again gives way to its first copy, while that stands.
