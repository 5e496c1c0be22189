# New post calls an acknowledged crew missing
- State: open
- Kind: wrong
- Case: `crews2/new-post-calls-an-acknowledged-crew-missing`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/new-post-calls-an-acknowledged-crew-missing.py`

**How it shows.** It takes one ordinary fault. The tester saw this: a crew has acknowledged 800 orders and is off. From 30 s after a takeover three hops away, the first order lists it as missing with no `gathering`, and still does at 50 s. With 500 orders it became right after 44 s (one run). 89f110f forgot these altogether, and the case cannot be staged there.

**Cause.** As the tester read the code: rollcall/keeper.go `handOver` sends one sheet per round trip (about 11 a second here), newest first, whatever is asked. roll.go `gatherTime` takes no account of that.

It has no fix yet.
