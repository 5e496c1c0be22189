# The campaign drew no promotion beside a theft
- State: fixed
- Kind: promise
- Case: K39
- Found by: review
- Test: `TestPlantedBugs` in `internal/lab/campaign`

Its thieves never published, and no honest post took over near one. So it passed with every way in for a thief open.

One seed in 13 now draws that. Readers in the thief's part are frozen until 6 s after the heal. The checker knows nothing of the thief's updates, so it needed no change: any that is delivered breaks `prefix`.

| taken out | of the first 30 thefts, broken |
| --- | --- |
| Nothing | 0, and 0 of the next 300 |
| Inherited voidness | 7 |
| Adoptions | 8 |
| Judging a stranded update by its origin | 15 |
| That, and judging a packet by its own term | 28 |

`TestDrawnFactsInAnyOrderGiveWhatAModelDoes` also feeds drawn terms, adoptions, revocations and rulings in shuffled orders. It fails without inheritance, adoptions, exact terms, serials, a ruling's limit, or the review after a late opening.

The campaign does not draw rulings, or the theft of the acting post.
