# Leap of the pace stops the site for a returning tablet
- State: open
- Kind: promise
- Case: `record2/leap-of-the-pace-stops-the-site-for-a-returning-tablet`
- Found by: an independent tester (a model)
- Test: `test/open/record2/leap-of-the-pace-stops-the-site-for-a-returning-tablet.py`

**How it shows.** It takes one ordinary fault (an outage of 8 to 14 s, of a tablet that is reading history beside a live reader), under overload, with fast links beside the post. The tester saw this: the whole site gets 1 update a second, of a cut of 200, for 45 to 50 s, while the post's status gives a pace of 204. The known `one-return-slows-the-site` admits a tenth, for 10 s. RESULT

**Cause.** As the tester read the code: traced with prints in a separate build. 5 s after the return the pulse's Pace leapt from 643 to 8,759 for under a second, probably as the limit of three times the old cut ended. admit/catchup.go, `secondsBehind` divides by Pace, so a lag of 9,633 read as 1.1 s, and `behind <= currentLag` cleared `active`. The window then waited for all of that lag, which was under `swampedLag`.

It has no fix yet.
