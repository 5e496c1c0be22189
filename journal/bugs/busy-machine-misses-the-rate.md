# On a busy machine, the audit's nodes miss rate or delay
- State: open
- Kind: promise
- Case: N36
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/busy-machine-misses-the-rate.py` (it has not shown the bug yet)

On busy machines the audit's `gap-that-a-neighbour-shed` (4 of 15), `absence`, `crashes`, `jumps` and `tablet-disks` miss rate or delay, and a reader in `small-witness` took over its minute (`eventual`); the last five are untraced.

The script runs `gap-that-a-neighbour-shed` on one core, beside programs that never rest. It passed both of its two runs, with three and with eight such programs, on a machine that was also overloaded.
That clears nothing, since the miss came in 4 runs of 15. No test can show it every time until it is traced, because it depends on how the kernel shares out the cores. The other five stories have no script.
