# A post that is taken while it runs can add to the term that it is in
- State: no fix possible
- Kind: security
- Case: K22
- Found by: review
- Test: `TestWhatARevokedPostAcceptsAfterARestartIsWithheld` in `internal/protocol/ledger`

[What it accepts after a restart](revoked-post-goes-on-publishing.md) is now withheld. What it adds to the term that the site knew, among two tablets that have not heard,
still comes back as recovered. The test pins the honest run: its 10 updates from that term return unasked. A changed program with the stolen folder should be able to do the same after a stop, though nobody has run that.

Take two runs. In both, the post is cut off with two tablets, accepts an update, and is revoked. In one the update came a second before the theft, and in the other a second
after. Every message and disk can be the same in both, but for a time of day that the thief sets. The first update must come back by itself, as every accepted update must.
So the second does too.

A revocation could name a last packet. That would withhold the true tail of every lost post, and the operator could then only admit both or neither.

**A second reader upholds this.** The thief need not touch the program, so even a key that cannot be copied signs for him. A post that stops when it is cut off would end both runs, but one that reaches two tablets is promised to accept.
