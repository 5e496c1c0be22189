# A retry that listed its addressees in another order was a second order
- State: fixed
- Kind: wrong
- Case: `programs/retry-of-an-order-comes-twice`, and after the first fix `retry-at-a-just-upgraded-post-comes-twice` and `older-spare-publishes-an-order-twice`
- Found by: a tester (a model)
- Test: `TestARetryOfAnOrderMaySpellItsAddresseesInAnyWay`, `TestAnOrderKeepsTheNameThatTheSeventhReleaseGivesIt`, `TestARerunIsKnownByItsMeaning`

**How it showed.** Four runs of a script with one key, and `to` from a set, made three orders. `tablet-1` and `Tablet-1` made two.

**Cause.** The publisher's name hashes the address as it was typed, and the post compared those bytes.

**Fix.** The post compares addresses by `site.MeaningOf`, the sorted keys of their names. It remembers how its orders have spelt each meaning, and a keyed order goes under the name of any such spelling that it has taken.

The first fix hashed the meaning itself. A tester (a model) showed that even an exact retry then came twice, at a post that had just been upgraded, or at a spare of the last release. So names are as they were, and [a respelt retry at another post](respelt-retry-at-a-new-post-comes-twice.md) needed a fix of its own.

**What it cost.** A search for each other spelling that has been used.
