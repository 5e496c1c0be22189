# Revoking the post with an old `site.key` forgets the tablets that it lacks
- State: open
- Kind: loss
- Case: `keys/revoking-with-the-backup-stick-forgets-late-tablets`
- Found by: an independent tester (a model)
- Test: `TestRevokingThePostWithAnOldCopyOfTheSiteKeyForgetsNoMember` in `internal/protocol/ledger`

**How it showed.** The key stick was lost with the post. Its backup and the spare's roster lacked two late tablets. `site revoke post` took them off `Unanswered`, and `export` passed without the 50 updates that only they had. `site add` no longer refused the backup.

**Cause.** A revoked post's count of members [stands only as far as the revoking copy knows](revoking-the-post-forgets-late-tablets.md). The command now says when the node has heard of more, but the node still forgets them.

**Left to try.** The revocation could sign the greater of the two counts. A thief's false count would then stand for good, and a restored post would wait for members that do not exist. A count that the site's key has signed, passed on by the post, would have neither fault.
