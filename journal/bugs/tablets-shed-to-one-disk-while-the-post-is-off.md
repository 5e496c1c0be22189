# After a plain takeover, full tablets left old updates on one disk
- State: fixed
- Kind: loss
- Case: `remains/tablets-shed-to-one-disk-while-the-post-is-off`
- Found by: a tester (a model)
- Test: `TestFullDisksWaitForAPostThatIsOnlyStoodInFor` in `internal/protocol/ledger`

**How it showed.** The post's battery ran out and its spare took over. Two small tablets shed on the spare's proof alone, and the loss of that disk took 16,374 of 40,010 accepted updates.

**Cause.** A former post did not count as room for a second copy until it had answered a roll under its successor. One that stays off never does.

**Fix.** The post to which the role belongs counts as room for as long as another only stands in for it.

**What it cost.** If that post is gone for good and no other disk is large, the tablets fill and the stand-in refuses updates. Its status names the post, and `promote` or a revocation ends the wait.
