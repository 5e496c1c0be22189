# Revoking a plain tablet undid the post's own term
- State: fixed
- Kind: wrong
- Case: `thefts/revoking-a-tablet-on-an-old-site-undoes-the-posts-term`
- Found by: an independent tester (a model)
- Test: `TestRevokingAPlainTabletOfAnOlderSiteWithNoPostInReachEndsNoTerm` in `cmd/tidecast`

**How it showed.** On a site from the first release, a tablet was revoked through a cut-off crew that had missed a restart of the post. Readers were told that 100 updates were void, and got them again.

**Cause.** Two fixes met. Any revocation had come to retire the shared key, since the tablet might hold it. And a node with company was trusted to know all of a key's terms, even with no post in reach. No release had the fault.

**Fix.** That trust is kept for the loss of a known post or spare. For any other member, a node that hears no post retires the shared key as unsure, and the command says to run it again.
