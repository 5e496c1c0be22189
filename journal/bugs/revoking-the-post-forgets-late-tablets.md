# Revoking the post made its successor forget the tablets that it had enrolled
- State: fixed
- Kind: loss
- Case: `operator/revoking-the-post-forgets-late-tablets`
- Found by: an independent tester (a model)
- Test: `TestRevokingThePostKeepsItsWordOfMembersThatTheSiteHasEnrolled` in `internal/protocol/ledger`

**How it showed.** A promoted spare had an old roster, and listed two late tablets as unanswered. `site revoke post` took them off the list, and ended the warning. Every check at the end of the incident then passed, without the 50 updates that only those two had.

**Cause.** The spare knew of them by the post's count of members. That counted only while its signer was in good standing, since a thief could name any number.

**Fix.** A revocation says how many numbers the site has given out. A revoked member's count stands up to there.

| not taken | why |
| --- | --- |
| Keep the counts that the revoking node knew, as with rulings | A thief's false count would stand for good if it came first. |
| Take the revocation's number for the count | It would change what every revocation does, also where no post was lost. |

An old copy of `site.key` vouches only for the numbers that it knows. [A signed census](revoking-with-the-backup-stick-forgets-late-tablets.md) vouches for the rest.

**Cost.** Four bytes in each revocation.
