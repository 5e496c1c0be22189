# At a node that has missed every call sign, `site revoke` can shut out a spare whose name a tablet has taken

- State: open
- Kind: security
- Case: what is left of `releases/revoking-a-call-sign-shuts-out-the-wrong-tablet`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/cut-off-node-revokes-by-an-enrolled-name.py`. The part that is fixed has `TestANodeThatHasMissedEveryCallSignRevokesNoTabletByAPlainName`

**How it shows.** A tablet takes a spare's name as its call sign, and is stolen. The operator revokes that name at a node which has heard of no call sign. The honest spare is shut out for good, and the stolen tablet stays in.

**Cause.** A node that was out of touch [refused a plain name](revoking-a-call-sign-shuts-out-the-wrong-tablet.md) only if its state had some call sign.

**Mended for plain tablets.** Such a node now waits 5 s for the post, and then refuses any tablet's plain name, and gives the form in brackets. A script that revokes a tablet with no post in reach needs those.

**What is left.** It still takes the plain name of a post or spare, since those are revoked just when no post can be heard, and the runbook's scripts do so. A cure would refuse those too, or keep their names from being call signs.
