# Follow forgets what the earlier release published
- State: open
- Kind: wrong
- Case: `clients2/follow-forgets-what-the-earlier-release-published`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-forgets-what-the-earlier-release-published.py`

**How it shows.** It takes one ordinary fault. The tester saw this: With no key, a position that is lost after the upgrade stops a log with a time in each line, saying "A time in each line prevents this". With `clock` (times of day), 305 of 310 lines come twice. 89f110f passes both.

**Cause.** As the tester read the code: follow/resume.go `askPost` reads the earlier default key only while the new one is unused. After that only the position's `Former` names it.

It has no fix yet.
