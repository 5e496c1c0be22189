# `file get` left a node that had the file for one that was far behind
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAReaderTurnsOnlyToANodeThatIsAhead`

**Cause.** [A reader preferred a node that hears the post](watcher-stays-at-a-node-that-is-cut-off.md), however little that had. No release had it.

**Fix.** That node must also have delivered as much, and lack no more history. The first alone was not enough, since a node can go live before it has its backlog. While the other lacks history, the cut-off node answers.
