# Four trials broke `eventual` or `admission`, and now pass for no known reason
- State: open
- Kind: promise
- Case: N82
- Found by: the campaign
- Test: no test yet

[They were called fixed](eight-trials-are-untraced.md) because they passed after other changes.

Replayed on 62297e64, only 2305843009304695650 fails: a tablet lacks 10.4 s of the cut at 88 s. Bisecting that saved trial shows that it began to pass at 339d7980, which saves the book of orders in two files.
That has nothing to do with admission, so the fault was hidden and not mended. Today the trial passes on 12 seeds of 12, which does not show that its cause is gone.

The other three pass on 62297e64. The commits on which they failed were not recorded, and no others were tried.
