# A post that is cut off, and its tablets, may call themselves current for 5 s though a successor has accepted more. Four simulated stories did not show it again
- State: open
- Kind: wrong
- Case: N100
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAPostThatIsReplacedDoesNotCountAsCurrent` in `internal/protocol/ledger`, which skips while this shows

A post that is cut off, and the tablets that follow it, count as current for 5 s, though a successor may already have accepted more; the check was changed and the nodes were not.

At 89f110f the evidence was in bugs/simulator-charged-an-update-to-the-wrong-post (seed 551453).

**Cause.** An echo proves that the post had no successor when it sent that beat, and the post goes by it for 5 s after it arrives.

**What was weighed.** A shorter life is only another timer, since a promotion needs no silence. The cure is to date the post's word by the beat that two of its panel have echoed, and carry that age in the pulse.
That adds the beat's round trip to every `stale_s`, which pages and bridges hold to 5 s, so beats would have to be quicker too.

A successor could instead wait 5 s before it accepts. That leaves `stale_s` alone, but slows every takeover and hand-back, and rests on a timer.

**Tried, and undone.** [A patch](../lost/stale-by-the-panels-answer.patch) carries that age in the pulse, and mends this. But `stale_s` rose by 0.5 to 1.2 s, so that a healthy tablet 100 hops out read 5.2 s. A far site fell to 73% of its cut, and a planted bug was no longer caught.
The simulator now holds a node to any post's acceptances, until a promotion or a theft.
