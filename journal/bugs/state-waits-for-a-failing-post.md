# A restarted tablet gave no exact state while the post's disk failed
- State: fixed
- Kind: hang
- Case: none
- Found by: the campaign
- Test: `TestAStateIsExactThoughThePostCanAcceptNoMoreOfWhatItHasMade` in `internal/lab/sim`

A tablet that has just found a working post calls no state exact until it has all that the post had made by then. A post whose disk takes no writes may never mark its last packets, yet its pulse goes on.
So `tidecast state`, and with it `file get`, waited until that disk was mended. Such a post says in its pulse that it is failing, and now counts as no working one.
