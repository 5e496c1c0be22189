# Readers of several nodes were led to a replaced post, and stayed there
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAReaderTurnsOnlyToANodeThatIsAhead`

**How it showed.** With `--node TABLET,POST` after a takeover, `state` and `file get` answered from the old post. A subscriber that had once turned to the post stayed there when it was replaced. Another left a promoted spare for the old post, which did not know its term.

**Cause.** The fixes of [answers](state-and-get-answer-from-the-replaced-post.md) and of [streams](subscribe-never-returns-to-the-first-node.md) took the publisher's choice for the reader's. That prefers any post to any tablet. No release had these, though `file list` always chose so.

**Fix.** An answer comes from the publisher's node only if that accepts, or no other is in a later term. A stream leaves a node that is out of touch for any that is in touch, and never for an earlier term. It costs nothing.
