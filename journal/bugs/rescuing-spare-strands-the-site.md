# A cut-off spare that rescues a branch can make a branch of all that the working post has accepted
- State: fixed
- Kind: wrong
- Case: N102
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAPostOutbidsALoneTermHoweverLateItHearsOfIt` in `internal/protocol/ledger`

A cut-off spare that renumbers a branch can still turn all that the working post has accepted into a branch: if it finds two tablets, if the news takes over 15 s, or at a node that restarts meanwhile.

At 89f110f the evidence was in bugs/lone-spare-strands-the-site; journal/a-post-for-every-branch.md. [A part](lone-spare-strands-the-site.md) is fixed.

**Cause.** A post outbid a lone term only if it remembered, in memory, being deposed by it. One that heard of it as it started, or crashed just after hearing, followed it. Late news alone did not show the bug.

**Fix.** A post outbids whenever only lone terms follow its own, and a node that starts goes back to the term that it was holding out in.

**Cost.** None. A tablet that hears the lone term, and not its post, still follows it after 15 s, since the branch must reach its readers if that post is dead. They get a notice, and another when the post's numbers return.
