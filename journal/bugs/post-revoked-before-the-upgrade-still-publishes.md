# A revocation by an earlier release kept its old holes
- State: fixed
- Kind: security
- Case: `thefts/post-revoked-before-the-upgrade-still-publishes`, `thefts/spare-revoked-before-the-upgrade-gets-in-by-a-promotion`
- Found by: an independent tester (a model)
- Test: `TestAPostThatAnEarlierReleaseRevokedGetsNothingInByARestart`, `TestASpareThatAnEarlierReleaseRevokedGetsNothingInByACrewsPromotion` and `TestAPostThatARevokedKeyHadReplacedUndoesNoneOfItsTerms` in `internal/protocol/ledger`

**How it showed.** A post or spare was revoked under the third release. After the upgrade, its thief restarted or promoted it among tablets that had not heard, and all 10 of its orders reached the stream.

**Cause.** Such a revocation leaves a range of counts, and ends no descendant. Nodes cannot simply judge it by the new rules, since sites have lived on terms that those would undo.

**Fix.** The post signs a *closure*: the terms of that key which it knows, as a second `site revoke` would list them. Any other is ended, with all that builds on it. A post signs from its own disk, before its first link,
so a thief's term that waits among the tablets comes too late. A promoted spare signs as it opens its term. A closure falls with its signer unless that one's revocation knew of it, and the post then signs another.

| option | verdict |
| --- | --- |
| Sign whenever the revocation is heard | Revocations travel ahead of terms. An old post that came back would end the true terms of the spare that had replaced it. So it waits until the facts are quiet, and never signs if the revocation leaves the key a later count than its own. |
| A term stands if any closure names it | A crew's post that has built on the thief would name the thief's term. A term must stand under all, as with two revocations. |

**What is left.** The first release revoked only a number, while every post and spare shared one secret. Only the site's key can retire that, so `site upgrade` is still needed there, and the status says so.

**Cost.** One fact for each such revocation, of a new kind. If a site went on from a thief's term under an earlier release, and the post that had revoked it is started only now, that term is undone. The site's own updates come back as recovered.
