# A working post that is promoted is fenced by a spare that has been switched off
- State: fixed
- Kind: promise
- Case: `keys/promoted-working-post-is-fenced-by-a-stopped-spare`
- Found by: an independent tester (a model)
- Test: `TestAPromotionAtAWorkingPostStandsThoughItsRivalIsOff` in `internal/protocol/ledger`

**How it showed.** The site was split, and the spare was promoted. The post, which was accepting, was promoted later, and the spare was switched off. After the heal the post was fenced until it was promoted again. No update was lost.
With the spare on, the post took over, but the spare's older updates had the later places.

**Cause.** A post that has witnesses [records the word](promote-at-an-accepting-post-is-dropped.md), but opens no term for it. Only a running rival's call makes it count.

**Fix.** `promote` [always opens a term](../the-panel.md#one-order-of-posts). On the panel's answers that pauses a working post for a fraction of a second.
