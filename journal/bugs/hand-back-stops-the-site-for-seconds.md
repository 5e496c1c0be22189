# Under full load, a hand-back stops the site for up to 12 s
- State: open
- Kind: promise
- Case: `record1/hand-back-stops-the-site-for-seconds`
- Found by: an independent tester (a model)
- Test: `test/open/record1/hand-back-stops-the-site-for-seconds.py`

**How it shows.** It takes one ordinary fault (the post reboots), under full load, where the post and spare stand together and each has a link of 40 to the rest. The tester saw this: no urgent update was accepted for 8.4, 8.8 and 12.0 s round the hand-back (3 of 3), against 0.4 s under a light load. Part of that is the stand-in's own backlog; a reader got nothing for 4.1 to 6.8 s (load_times.py seed 34, `load=3`). Other sites gave readers 1.0 to 3.5 s flat out. The machine was busy.

**Cause.** The post bids once it has reached the stand-in's mark, while seconds of packets beyond that mark have yet to cross the cut.

It has no fix yet.
