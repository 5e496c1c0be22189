# `promote` named the wrong last update
- State: fixed
- Kind: wrong
- Case: `core/promote-names-the-wrong-last-update`
- Found by: an independent tester (a model)
- Test: `TestAPostThatOpensOverAHoleDeliversPastItAtOnce` in `internal/protocol/ledger`

A spare that was promoted over a hole said that it went on after update 64. The next update was 311.

**Cause.** A post's readers pass the holes beneath its term, but only did so at the next packet or timer. The status could be read before that.

**Fix.** They pass them as the term opens. It costs nothing.
