# A post with no spare waited for good, if two of its panel stopped just after a `promote`
- State: fixed
- Kind: hang
- Case: `TestPromoteNamesTheSilentAndAReaderIsToldOfTheBranch`, on an overloaded machine
- Found by: a developer (a model)
- Test: `TestAPostThatIsPromotedAtWorkStillKnowsThatItHasNoRival`

**How it showed.** That test's first `publish` timed out with "the post cannot reach its panel". It failed once more in 40 runs, with its message unread, while the seventh release passed 40. The disk was nearly full at both times.
On an overloaded machine it then failed in 4 of 720 runs.

**Cause.** The test begins with `promote` on the working post. That put the post's log in doubt, as for a spare that takes over, and a post in doubt does not go by its own record of its rivals.
So the new term needed the seats of all but one of the panel. If two stopped in the 50 ms between their answers and their seats, it waited for a spare that the site did not have.

**Wrong guesses.** A nearly full disk, and a first poll that had missed a tablet.

**Fix.** A post that leads has no doubt added by a promotion. It bids as one does that has restarted and is then promoted.

**What it cost.** Nothing.
