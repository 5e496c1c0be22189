# A retry of `file remove` took a version that had been put meanwhile
- State: fixed
- Kind: loss
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestARemovalInDoubtIsRetriedOrSaidToBe`

**Cause.** [The retry](file-remove-does-not-follow-a-takeover.md) had no key. I had taken that for a fair cost, and it was a loss. No release had it.

**Fix.** All attempts share a key. A post that lacks history takes no key, so after a plain refusal the command goes on without one, and an attempt in doubt is then its last.

**Cost.** Such a run can end with "not known whether removed", where a retry would have got through.
