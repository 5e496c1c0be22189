# A working post that is promoted is fenced by a spare that has been switched off
- State: open
- Kind: promise
- Case: `keys/promoted-working-post-is-fenced-by-a-stopped-spare`
- Found by: an independent tester (a model)
- Test: `TestAPromotionAtAWorkingPostStandsThoughItsRivalIsOff` in `internal/protocol/ledger`

**How it showed.** The site was split, and the spare was promoted. The post, which was accepting, was promoted later, and the spare was switched off. After the heal the post was fenced until it was promoted again. No update was lost.
With the spare on, the post took over, but the spare's older updates had the later places.

**Cause.** A post that has witnesses [records the word](promote-at-an-accepting-post-is-dropped.md), but opens no term for it. Only a running rival's call makes it count.

**Left to try.** It could bid for a new term, as a refusing post does. Then every repeated `promote` would pause the stream and raise the term, and could outrank a later promotion elsewhere. That was not tried.
