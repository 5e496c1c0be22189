# After a split, an urgent CoT event can lose its subject to an older value that has no stamp

- State: open
- Kind: wrong
- Case: what is left of `recovered-order-loses-to-an-older-value`
- Found by: a developer (a model), as what a fix left
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** A long branch's urgent events come back first. [That is safe only if all of a subject's values have stamps](recovered-order-loses-to-an-older-value.md), as the bridge's do.
