# A slow tablet that came just after a burst held the post to one update a second
- State: fixed
- Kind: hang
- Case: `record/late-tablet-after-a-burst-stalls-the-post`
- Found by: an independent tester (a model)
- Test: `TestASwampedTabletLeavesTheOthersTheirRate` in `internal/lab/sim`

The tablet measured its lag by the post's pace, which was still thousands, and so counted as current. The window then stayed shut until its whole backlog was gone.

A tablet that for 3 s lacks over 57 s of its own intake is now *swamped*: it is catching up, and asks for a ceiling at once. The others get 17.2 of 18.

Three versions failed. Without the ceiling at once, the post ran free for 45 s and the backlog grew to 150,000. With the intake counted down to 5 a second, passing boats were swamped too, and made
residents up to 19 s late where they had been 3 s. So the intake counts as at least 40, and a tablet that is back from away is left to the older rule.
With the line at 35 s, a ladder whose cut falls to 40 was 62 s late where it had been 6.5 s: a post that stops can still clear that much in the minute.

Cost: the swamped tablet clears its backlog more slowly, since the stream goes on.
