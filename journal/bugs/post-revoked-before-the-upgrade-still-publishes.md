# A revocation by an earlier release still has its old holes
- State: open
- Kind: security
- Case: `thefts/post-revoked-before-the-upgrade-still-publishes`, `thefts/spare-revoked-before-the-upgrade-gets-in-by-a-promotion`
- Found by: an independent tester (a model)
- Test: `test/open/thefts/post-revoked-before-the-upgrade-still-publishes.py`, `test/open/thefts/spare-revoked-before-the-upgrade-gets-in-by-a-promotion.py`

**How it shows.** A post or spare was revoked under the third release. After the upgrade, its thief restarts or promotes it among tablets that have not heard, and all 10 of its orders reach the stream.

**Cause.** Such a revocation leaves a range of counts, and ends no descendant. It keeps that meaning, since sites have lived on terms that it would otherwise undo.

**So far.** Running `site revoke` again after the upgrade closes both, and is now an upgrade step. That is no fix.

**Left to try.** The first upgraded post could sign the list of that key's terms which it knows, and of the terms that build on them. Any other would then be judged by the new rules. Nodes cannot do so each for itself, since they would disagree.
