# A subscriber stayed at a node that did not know its term
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAReaderLeavesANodeThatDoesNotKnowItsTermForOneInALaterTerm`

**How it showed.** In a split with `promote`, a restart of the spare sent `subscribe --node SPARE,POST` to the old post. It retried there, and missed an order. 89f110f has it too.

**Cause.** A node's own refusal never moved a reader.

**Fix.** On `unknown_term` it turns to any named node in a later term. It costs a survey for each such retry.
