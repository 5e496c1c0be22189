# A link that has slowed, and counts as shared, claims its old rate
- State: fixed
- Kind: promise
- Case: kept trial 5000342, in one build
- Found by: a developer (a model)
- Test: `TestASharedLinkDoesNotClaimARateThatItHasLost` in `internal/protocol/link`, and `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with the kept trial `5000342-seed-20`

**How it shows.** A link fell from 200 to 40 under a light load. Over a minute the post's bound crept back to 190, though both meters read 40. When the load rose, a tablet was 5.1 s late.

**Cause.** A shared link's allowance may rise to the fastest rate that its meter has ever been sure of.

**Fix.** A rate that is measured with no frames of others about is the link's own. So each such round forgets the faster one a little, over 10 s, down to 1.5 times the new one. Crowds keep theirs, since their meters read too low.
Of 20 seeds of the trial, 20 pass, from 16.

**Wrong guess.** Forgetting only while the link did not count as shared left two failing. Their link had been taken for shared during the loss before its fall.
Forgetting all the way down left the links of trial `930043` at 20 to 40 of their 40 on its own seed, which then got 76%. They are wrongly taken for shared after a fall, and [that is not mended](kept-trials-pass-by-luck.md).

**Cost.** A link outside a crowd that has read low in quiet rounds must earn its old rate again, at 1.5 times what it sends. None was measured.
