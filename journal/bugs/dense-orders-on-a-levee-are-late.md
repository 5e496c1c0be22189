# A levee of 200 with 21 orders a second is up to 47 s late after a return
- State: open
- Kind: promise
- Case: N85
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `test/open/links/dense-orders-on-a-levee-are-late.py`

A levee of 200 with 21 orders a second missed `delay`; its scenario was not kept, and the entry says "that does not show that it is gone".

At 89f110f the evidence was in 6aed9cbd; bugs/dense-orders-make-a-tablet-late.

**Rebuilt, it is worse than that.** The last quarter is off for 40 s under 150 packets/s, with 1 update in 7 urgent. A minute after its return it still lacks 8 to 11 s of the cut, a tablet that never left gets 13 to 20% of its rate, and the p99 is 36 to 47 s.
Those are one run before [the bound](../one-bound-on-the-backlog.md) and one after.

**Why it is open.** It is not traced. It was run as a trial, whose readers roam and jump, and not without orders. So the orders may not be the cause.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
