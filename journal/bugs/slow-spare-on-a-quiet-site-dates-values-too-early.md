# A slow spare that has been off for long, and then hears no post, dates its values too early
- State: open
- Kind: wrong
- Case: `order6/slow-spare-on-a-quiet-site-dates-values-too-early`
- Found by: an independent tester (a model)
- Test: `TestASlowSpareThatWasOffForLongGoesOnFromThePostsTime` in `internal/protocol/ledger`, which skips while this shows

**How it shows.** It takes several faults. The tester saw this: the spare is 70 s behind and stays so, and nothing is published for 75 s. After a power cut it stands in 70 s behind. A closure of 75 s is gone from all nodes after 12 s, at the hand-back. aa13873d has it too. 89f110f was not run.

**Cause.** A spare saves its clock's error, but cannot know after a restart whether the clock has been put right. Of the two times it takes the nearer to the last that it knows, which was the last packet's.

**What is fixed.** A spare with a wrong clock saves the post's time whenever that has moved on by a quarter of the error, with no packet (`TestASlowSpareThatRestartsOnAQuietSiteGoesOnFromThePostsTime`). The tester's case passes.
It costs that spare one small write at most every 4 s, while the site is quiet.

**What is left.** A slow spare that is off, or hears no post, for more than a quarter to a half of its error before it starts. One that is 70 s behind and was off for 2 min reads the same as one that was put right and was off for 50 s.
The later time would end every value too soon in the second run. It could wait for the post or for `promote` instead, which would cost any spare with a slow clock its takeover. That is not built.
