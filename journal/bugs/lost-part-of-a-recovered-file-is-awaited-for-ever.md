# A lost part of a recovered file is awaited for ever
- State: fixed
- Kind: hang
- Case: core1/lost-part-of-a-recovered-file-is-awaited-for-ever
- Found by: an independent tester (a model)
- Test: `TestAPartThatNeverCameBackIsSaidToBeLostUntilItDoes`

A branch's last holder had a bad packet in a plan. The plan was listed, and `file get` waited with no word of a loss.

**Cause.** The search for a recovered part waited at the stream's end, in case the rest of the branch was on its way.

**Fix.** Parts come back before their manifest, so the search then reports a hole. A later `get` finds the part if a holder has brought it.
