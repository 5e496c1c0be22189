# Two `republish` commands at a cut-off spare overruled a later `--dismiss`
- State: fixed
- Kind: security
- Case: `rulings/dismiss-is-undone-by-an-earlier-republish-at-a-spare`
- Found by: an independent tester (a model)
- Test: `TestADismissalOutranksRulingsToPublishThatHadNotHeardOfIt` in `internal/protocol/ledger`

**How it showed.** `republish` was run twice at a spare that was cut off, and `--dismiss` later at the post. When the spare returned, all 50 updates were published.

**Cause.** Each ruling raised the serial by one, and the highest counts.

**Fix.** A dismissal goes to the next multiple of 1,024, as a promotion goes to the next million. So it beats any rulings to publish that had not heard of it. Signing nothing for a repeated command would not do, since the second may have copied more.

**Cost.** A dismissal also beats a later `republish` that was made apart from it. That one can be run again.
