# A spare brought back the wrong time that the post had before it restarted
- State: fixed
- Kind: wrong
- Case: `names4/spare-brings-back-the-time-of-a-restarted-post`
- Found by: an independent tester (a model)
- Test: `TestASpareForgetsThePostsTimeWhenThePostRestarts`

**How it showed.** A post that was an hour behind restarted with its clock right, published nothing, and died. Its stand-in dated a value an hour back, and that was gone at the hand-back.

**Cause.** A spare kept what it knew of the post's clock from one term to the next.

**Fix.** It forgets all of that when another node opens a term.

**Cost.** A spare with a wrong clock uses it if it takes over before the new term's first packet. That widens [an open bug](restarted-spare-goes-by-its-own-clock.md). And [a brief stall of that first packet](stalled-first-packet-sets-a-spare-back.md) now matters in each term, not only after the spare's start.
