# Orders in a hole that was filled late never returned to the post's list

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestThePostKnowsWhileAHoleMayHideOrdersAndFindsThemOnceItIsFilled`

**How it showed.** A promoted post's holders were away for 25 s. They returned, and it got its whole log. 40 s later it still listed one of two orders.

**Cause.** The search for orders passed over a hole that was called lost, and never came back.

**Fix.** It keeps what it has passed over, and searches that again whenever the list is asked for. Meanwhile the list is [marked](post-with-a-gap-lists-no-orders.md).

**What it cost.** One look at each such hole for each list.
