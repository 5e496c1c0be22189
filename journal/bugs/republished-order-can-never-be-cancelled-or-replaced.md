# After `republish`, an order on the map cannot be cancelled or replaced
- State: open
- Kind: wrong
- Case: `tablet/republished-order-can-never-be-cancelled-or-replaced`
- Found by: an independent tester (a model)
- Test: `test/open/tablet/republished-order-can-never-be-cancelled-or-replaced.py`

**How it shows.** It takes one ordinary fault (a spare that took over by itself is lost and revoked), and the `republish` that the warning offers. The tester saw this: after `republish`, a new urgent "Sector 4: EVACUATE NOW" on a subject that the spare had used is accepted, and never shows or sounds. The dispatcher's cancellation of another order is accepted, and the crew gets nothing. Both old orders go on sounding, under "Live", and a closed road stays open.

**Cause.** The map ordered updates by their first terms, and the republished ones have a higher term than the post's.

It has no fix yet.
