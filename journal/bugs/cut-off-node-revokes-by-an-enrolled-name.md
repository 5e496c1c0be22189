# At a node that has missed every call sign, `site revoke` can shut out a spare whose name a tablet took before it was one

- State: open
- Kind: security
- Case: what is left of `releases/revoking-a-call-sign-shuts-out-the-wrong-tablet`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/cut-off-node-revokes-by-an-enrolled-name.py`. The parts that are fixed have `TestANodeThatHasMissedEveryCallSignRevokesNoTabletByAPlainName` and `TestNoCallSignIsThePostsOrASparesName`

**How it showed.** A tablet took a spare's name as its call sign, and was stolen. The operator revoked that name at a node which had heard of no call sign. The honest spare was shut out for good, and the stolen tablet stayed in.

**Cause.** A node that was out of touch [refused a plain name](revoking-a-call-sign-shuts-out-the-wrong-tablet.md) only if its state had some call sign.

**Mended for plain tablets.** Such a node now waits 5 s for the post, and then refuses any tablet's plain name, and gives the form in brackets. A script that revokes a tablet with no post in reach needs those.

**Mended for posts and spares.** It still takes their plain names, since they are revoked just when no post can be heard, and the runbook's scripts do so. So the post now refuses such a name as another's call sign, and `site spare` refuses a tablet whose name is one.
The cost is that a spare's replacement cannot take over its enrolled name.

**What is left.** The call sign was given by an earlier release, or before the post had heard of the spare. Or the spare was appointed later with no node in reach, which the script shows.
