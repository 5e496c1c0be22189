# A post that is taken while it runs can add to the term that it is in
- State: open
- Kind: security
- Case: K22
- Found by: review
- Test: `TestWhatARevokedPostAcceptsAfterARestartIsWithheld` in `internal/protocol/ledger`, which pins it

[What it accepts after a restart](revoked-post-goes-on-publishing.md) is now withheld. What it adds to the term that the site knew, among two tablets that have not heard,
still comes back as recovered. The test pins the honest run: its 10 updates from that term return unasked. A changed program with the stolen folder should be able to do the same after a stop, though nobody has run that.

Take two runs. In both, the post is cut off with two tablets, accepts an update, and is revoked. In one the update came a second before the theft, and in the other a second
after. Every message and disk can be the same in both, but for a time of day that the thief sets. The first update must come back by itself, as every accepted update must.
So the second does too.

A revocation could name a last packet. That would withhold the true tail of every lost post, and the operator could then only admit both or neither.

**A second reader upheld this.** The thief need not touch the program, so even a key that cannot be copied signs for him. A post that stops when it is cut off would end both runs, but one that reaches two tablets is promised to accept.

**Opened again.** A third reader (a model) did not uphold all of that. Holds in part: the two runs cannot be told apart, but the same is true of a restarted post, whose updates are withheld for `republish`. Fix: the revocation names the last mark that the revoking node knows, and the tail is withheld in the same way; nothing is lost, and the entry itself names this. The entry also admits that a stolen *stopped* post with a changed program can do it, which the manual does not say.
