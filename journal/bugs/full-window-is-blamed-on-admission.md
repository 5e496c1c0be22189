# An update that was never sent was said to have no answer
- State: fixed
- Kind: wrong
- Case: `lab/full-window-is-blamed-on-admission`
- Found by: an independent tester (a model)
- Test: `TestAPostThatDiesUnderAFullWindowIsBlamedForNothing` in `internal/lab/cluster`

**How it showed.** With the post crashed under a full window, `cluster` broke `admission` and `sim` passed.

**Cause.** The publisher recorded an update and then waited for room in the window, which never came.

**Fix.** When the publisher stops, each recorded update with no attempt gets an end, dated at that moment. Recording it after the send was no choice, since [a box may die in between](dead-posts-box-is-blamed-for-prefix.md).
