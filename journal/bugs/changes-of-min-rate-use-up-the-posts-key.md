# Changes of the minimum rate could use up the post's key
- State: fixed
- Kind: hang
- Case: `remains/changes-of-min-rate-use-up-the-posts-key`
- Found by: a tester (a model)
- Test: `TestChangesOfTheMinimumRateNeverUseUpThePostsKey` in `internal/protocol/ledger`

**How it showed.** After some 12,300 changes, with no warning, the post stopped accepting and could not be promoted again.

**Cause.** Each change is a fact, which every node keeps for good, and shared its quota with the terms.

**Fix.** A key may change the rate 4,096 times. Further changes are refused with the reason, except 64 that lift or reset it. (At first there was one, so `reset` was refused after `min-rate 0`.) The status warns when a key has signed half of its facts.

**What it cost.** A program that steers the rate is refused after that many changes. Keeping only the newest would end that, but nodes compare their facts by a sum, which nodes of the last release would then never match.
