# A retry that listed its addressees in another order was a second order
- State: fixed
- Kind: wrong
- Case: `programs/retry-of-an-order-comes-twice`
- Found by: a tester (a model)
- Test: `TestARetryOfAnOrderMaySpellItsAddresseesInAnyWay`, `TestARetryFindsAnOrderThatTheSeventhReleaseNamedByItsSpelling`, `TestARerunIsKnownByItsMeaning`

**How it showed.** Four runs of a script with one key, and `to` from a set, made three orders. `tablet-1` and `Tablet-1` made two.

**Cause.** The publisher's name hashed the address as it was typed, and the post compared those bytes.

**Fix.** Both go by `site.MeaningOf`: the sorted keys of the names. The log keeps the first spelling, so readers see what was typed. A retry first looks for the name that the seventh release would have given.

**What it cost.** One more search for a keyed order with addressees. A post of the seventh release does not find such an order that this one accepted, so spares are upgraded first.
