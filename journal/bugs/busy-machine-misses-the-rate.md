# On a busy machine, the audit's nodes miss rate or delay
- State: open
- Kind: promise
- Case: N36
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/busy-machine-misses-the-rate.py` (it has not shown the bug yet)

On busy machines the audit's `absence`, `crashes`, `jumps` and `tablet-disks` miss rate or delay, and a reader in `small-witness` took over its minute (`eventual`); those five are untraced. `gap-that-a-neighbour-shed` missed it too, and has since passed in 48 busy runs of 48.

The script runs `gap-that-a-neighbour-shed` on one core, beside programs that never rest. It passed both of its two runs, with three and with eight such programs, on a machine that was also overloaded.
The other five stories have no script.

That story has failed in five ways:

| What the diary shows | Cause |
|---|---|
| The reader falls to 45 a second for 16 s | [A race in the search](second-answer-moves-a-lane.md), which is fixed |
| It gets 60 a second throughout | The machine's disk had under 2 GB free, so tablet 1 shed too. Only the post had the history, and its link was full |
| The post accepts 227 or 244 a second, where 255 are due | [The post woke late](late-post-admits-less-than-its-limit.md), which is fixed |
| The reader gets 100 to 200 for 3 to 15 s, and gains nothing on the post | [The live stream crossed both of the relay's links](stream-crosses-two-links-that-history-needs.md), which is fixed |
| Both get under 200 for half a minute | In the one traced run, the relay's meter had 676 for its link of 300 to the reader. Why is not traced. |

With twelve copies and six spinning processes on three cores, 13 of 24 runs failed before the post's fix, and none of 12 after. The machine's other load differed between the rounds.

We tried having CI [run the case first and by itself](../lost/a-quiet-machine-for-one-case.patch). A second reader (a model) rejected that, since it takes away the very load that shows the fault.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out processor time.
