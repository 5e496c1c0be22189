# After one tablet's return, the whole site can fall to a tenth of its rate for 10 s
- State: open
- Kind: promise
- Case: N88
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestBacklogsAtTheEdgesOfThePromiseAreCleared`, which pins it

After one tablet's return the whole site can still fall to a tenth of its rate for 10 s; the limit of 0.45 and its skip were deleted as not promised.

At 89f110f the evidence was in 99eb5251; bugs/K42.

**Proof.** Take a tablet on one link of *c* packets/s, with at least *c* offered, that returns lacking 22 s of it. That must be gone in 60 s, so at most 38*c* may be accepted in the minute, or 43*c* with the 5 s that `admission` allows.
The promise lets the post slow "no sooner" than that takes. A post that keeps its rate for 43 s and then stops is in time, so one that slows earlier slows sooner than it must. But after 43 s at *c* nothing is left, and the last 17 s get under a tenth.
Spreading the cost would avoid the dip, and break "no sooner". [That was measured](../slowing-late.md): tablets that never left fell 130 s behind, against 23 s.

The proof covers only a backlog that is due. Dips that no promise needs [are mended](leap-of-the-pace-stops-the-site-for-a-returning-tablet.md).

**Does the argument hold?** A tester (a model) who had not written it says: only on a literal reading of "no sooner". A steady 63% of the cut clears the same backlog with no dip.

**Where the load fits, it is mended.** Under 70% of the cut [the post no longer slows at all](../mass-returns.md), and the checker demands that. `TestThePostGoesOnForAReturningTabletWhereTheLoadFits` shows it.
The dip remains under a higher load, and on a shared channel.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
