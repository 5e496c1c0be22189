# Two kinds of forger are not named
- State: open
- Kind: security
- Case: none
- Found by: review
- Test: `TestAForgerThatVouchesOnlyForTheTruthIsNamed` in `internal/lab/sim`

One forges only what it does not vouch for. The other sends mixtures of packets that the post has not made, which never decode. [Nothing forged is delivered](../../docs/design/durability.md#forged-data), but the status names nobody. The test shows the first.

**Cause.** Nodes pass mixtures on before they can check them, so an honest neighbour hands over just the same false symbols as a forger does.

**What would not do.** Each node could keep the symbols that it was sent, check them once it has the true block, and say who sent it a false one. The trail then ends at the forger. But the forger need only say that it has restarted and lost them,
as an honest node next to it may have. Even with a signature on every frame, those two runs look the same from further on. So a node must be able to check a symbol before it passes it on.

A node could also name a neighbour that sends it a false symbol, and then finishes that block with no failure of its own. That would catch the test's forger, but not one that feigns a failure, so it was not built.

**Left to try.** A signature or a hash that survives mixing would let each node check a symbol as it comes. That costs a check for every symbol, and a new format.
