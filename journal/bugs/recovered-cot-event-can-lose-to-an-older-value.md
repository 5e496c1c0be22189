# After a split, an urgent CoT event can lose its subject to an older value that has no stamp

- State: open
- Kind: wrong
- Case: what is left of `recovered-order-loses-to-an-older-value`
- Found by: a developer (a model), as what a fix left
- Test: `TestARecoveredCoTEventOutlastsAnOlderValueThatHasNoStamp`, which is expected to fail

**How it shows.** In a simulated split, a subject under `cot/` had a value with too high a stamp, one with none, and then an urgent one. It ended at the second.

**Cause.** A long branch's urgent events come back first. [That is safe only if all of a subject's values have stamps](recovered-order-loses-to-an-older-value.md), as the bridge's do once it has heard the post. To leave them to their turn would hide a standing alarm for as long as the branch takes.
