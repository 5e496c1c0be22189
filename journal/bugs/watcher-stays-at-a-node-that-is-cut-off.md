# `state` and `file get` answered from a tablet that was cut off, beside one that was not
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAReaderTurnsOnlyToANodeThatIsAhead`

**Cause.** With no post among the named nodes, they took the first that answered, unless another was in a later term. 89f110f has it too.

**Fix.** In one term, they prefer a node that hears the post. It costs nothing.
