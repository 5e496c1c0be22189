# Revoking the post with an old `site.key` forgot the tablets that it lacks
- State: fixed
- Kind: loss
- Case: `keys/revoking-with-the-backup-stick-forgets-late-tablets`
- Found by: an independent tester (a model)
- Test: `TestRevokingThePostWithAnOldCopyOfTheSiteKeyForgetsNoMember` and `TestASpareThatPassesOnACensusDoesNotRepeatAFalseCount` in `internal/protocol/ledger`, and `TestRevokingThePostWithTheBackupForgetsNoLateTablet` in `cmd/tidecast`

**How it showed.** The key stick was lost with the post. Its backup and the spare's roster lacked two late tablets. `site revoke post` took them off `Unanswered`, and `export` passed without the 50 updates that only they had. `site add` no longer refused the backup.

**Cause.** A revoked post's count of members [stood only as far as the revoking copy knew](revoking-the-post-forgets-late-tablets.md). Nothing but the post's own signature vouched for the rest.

**Fix.** With each roster, the site's key now signs a *census*: how many numbers it has given out. The post or spare passes that on with its count. A revoked member's count stands up to the highest census or revocation.
A thief cannot sign a census, so a false count still falls with its signer. A node tells only the highest number on its own roster, or it would repeat a thief's count in its own name.

| not taken | why |
| --- | --- |
| The revocation signs the greater of the two counts | A thief's false count would stand for good, and a restored post would wait for members that do not exist. |
| Spread the signed roster | It does not fit in a frame. |
| The last tablet spreads its certificate | That tablet may never have been started. If all did, every node would keep a fact for each. |
| Put the census inside the signed roster | This was written first. A spare that is not yet upgraded could not have started with the new `roster.key`. |

**What it does not cover.** A roster that an earlier release wrote has no census, until the next `site add` or `site revoke` replaces it. So the changelog has you bring the spares' rosters up to date at the upgrade,
and `site revoke` still says when the node has heard of more members than its copy has.
`export` copies what the node has, and does not look at `Unanswered`, whichever copy revoked the post. The runbook has you check the status first.
That step first named `site/roster.key`, and an independent tester (a model) found that no earlier release writes it. It now has `site spare` write a new one.
The census first went into `roster.key` under the old format number. Review found that older releases then ran with the file, against the changelog's word. It is now format 3 (`TestARosterHasAFormatThatEarlierReleasesRefuse`).

**Cost.** 69 bytes in each count. If only an old copy of `site.key` is left, it cannot revoke the late tablets, and `site add` goes on refusing it.
