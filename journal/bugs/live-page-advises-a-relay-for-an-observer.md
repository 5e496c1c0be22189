# The live page advised a relay for an observer
- State: fixed
- Kind: wrong
- Case: S19
- Found by: a tester (a model)
- Test: `TestAnObserverThatKeepsUpWithASlowCrewIsNotNamedBesideIt`

**How it showed.** An observer and a crew were each behind a slow link. The page named both, and so did not offer to let the crew fall behind.

**Cause.** An observer was left out only once it was behind, and the crew held the post to a pace that it could follow.

**Fix.** A cut with only observers beyond it, for which the post does not wait, is never named.

**What it cost.** Nothing.
