# After a takeover with hundreds of orders, a crew that is off can be listed as missing though it had acknowledged
- State: fixed
- Kind: wrong
- Case: `crews2/new-post-calls-an-acknowledged-crew-missing`
- Found by: an independent tester (a model)
- Test: `TestANewPostsListIsNotCompleteWhileTheSheetsAreOutOfReach` in `internal/lab/sim`

**How it shows.** It takes one ordinary fault. The tester saw this: a crew has acknowledged 800 orders and is off. From 30 s after a takeover three hops away, the first order lists it as missing with no `gathering`, and still does at 50 s. With 500 orders it became right after 44 s (one run). 89f110f forgot these altogether, and the case cannot be staged there.

**Cause.** The saved acknowledgements reach the new post one for each round trip, and its lists stop saying `gathering` after a fixed time.

**Fix.** No time proves that every sheet has come. So a list of an earlier term's order says `gathering` while anybody is missing from it. Sheets go 16 at a time, and those of called orders go first. The tester's case now lists the crew after 1 s.

**Cost.** Such a list says `gathering` for good if a tablet never got the order.
