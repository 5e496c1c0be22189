# Two kinds of forger are not named
- State: open
- Kind: promise
- Case: none
- Found by: review
- Test: `TestAForgerThatVouchesOnlyForTheTruthIsNamed` in `internal/lab/sim`

One forges only what it does not vouch for. The other sends mixtures of packets that the post has not made, which never decode. [Nothing forged is delivered](../../docs/design/durability.md#forged-data), but the status names nobody. The test shows the first.

**Cause.** Nodes pass mixtures on before they can check them, so an honest neighbour hands over just the same false symbols as a forger does.

**Left to try.** A signature or a hash that survives mixing would let each node check a symbol as it comes. That costs a check for every symbol, and a new format.
