# A feed under `devices/` held up a missed order
- State: fixed
- Kind: promise
- Case: `releases/feed-under-devices-holds-up-a-missed-order`
- Found by: a tester (a model)
- Test: `TestOnlyCommandsUnderTheirPrefixesAreEnds`

**How it showed.** A boat that came back on a link of 40 sounded its order after 45 s.

**Cause.** Every update under `devices/`, `seen/` or `ended/` was logged as one that a screen must read before it sounds an order.

**Fix.** Under the last two, only a subject with an update's name counts. Under `devices/`, only a value that names a member, or replaces one that did. So no subject had to move.

**What it cost.** While the post's roster lacks members, or it cannot read the call signs, any value under `devices/` that could be a name counts.
