# A reader with a bare number misses a branch's notice if its tablet's card took over 1 s to save
- State: no fix possible
- Kind: wrong
- Case: N49
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestATabletWhoseCardHungStillGivesNoticeOnTheOtherSide` in `internal/protocol/ledger`, which skips while this shows

A bare-number reader gets no notice if its tablet's card had failed, or merely took over 1 s to save, and the tablet restarts on the other side. Holds for a failed card, as N43. The manual says only "could save nothing"; the 1 s is a choice.

At 89f110f the evidence was in promises.md; bugs/reader-that-began-with-no-number-misses-a-notice ("fixed").

**Proof.** A tablet's card finishes no write from some moment until the power fails. It cannot tell that card from a dead one, with which it must go on delivering. In one run it delivers 11 to 30 of a branch meanwhile, and in the other nothing is published on its side.
It starts on the other side with the same disk in both, and is asked for `after=30`: by its old reader in the first run, and by one from a tablet on that side in the second. One needs a notice, and the other must be served.
A longer patience than 1 s only moves the line, and holds every order up for as long when a card dies.

**A second reader upholds this.** That was a tester (a model) who had written neither the proof nor the code.
