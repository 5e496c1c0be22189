# On a busy machine, the audit's nodes miss rate or delay
- State: open
- Kind: promise
- Case: N36
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

On busy machines the audit's `gap-that-a-neighbour-shed` (4 of 15), `absence`, `crashes`, `jumps` and `tablet-disks` miss rate or delay, and a reader in `small-witness` took over its minute (`eventual`); the last five are untraced.

It has no fix yet.
