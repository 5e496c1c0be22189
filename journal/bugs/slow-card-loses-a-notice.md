# A reader with a bare number misses a branch's notice if its tablet's card took over 1 s to save
- State: open
- Kind: wrong
- Case: N49
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A bare-number reader gets no notice if its tablet's card had failed, or merely took over 1 s to save, and the tablet restarts on the other side. Holds for a failed card, as N43. The manual says only "could save nothing"; the 1 s is a choice.

At 89f110f the evidence was in promises.md; bugs/reader-that-began-with-no-number-misses-a-notice ("fixed").

It has no fix yet.
