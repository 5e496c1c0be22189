# Under overload, one tablet's return can all but stop a site with fast links for 50 s
- State: fixed
- Kind: promise
- Case: `record2/leap-of-the-pace-stops-the-site-for-a-returning-tablet`
- Found by: an independent tester (a model)
- Test: `TestALeapOfThePaceDoesNotMakeALongLagLookCurrent` and `TestATabletThatThePostWaitedForLeavesTheWindowOnlyWithACeiling` in `internal/protocol/admit`

**How it shows.** It takes one ordinary fault (an outage of 8 to 14 s, of a tablet that is reading history beside a live reader), under overload, with fast links beside the post. The tester saw this: the whole site gets 1 update a second, of a cut of 200, for 45 to 50 s, while the post's status gives a pace of 204. The known `one-return-slows-the-site` admits a tenth, for 10 s. 2 of 2, and 17.6 a second in the control. 89f110f has it too (2 of 2).

**Cause.** A brief leap of the pace makes that tablet's lag look short. It stops counting as catching up, and the post then waits for all that it lacks.

**Fix.** A tablet is current only when its lag is short both at the post's pace and at what it can itself take in.
The way out of the window had the same fault: a tablet that turned its link to history let an overloaded post race, and later stopped it again. It now leaves with a ceiling.

**Cost.** An overloaded post no longer has those spells of running ahead of such a tablet.
