# Moving units are deleted and drawn again in ATAK, and can blink on the map
- State: open
- Kind: wrong
- Case: `screens2/moving-units-are-deleted-and-drawn-again`
- Found by: an independent tester (a model)
- Test: `test/open/screens2/moving-units-are-deleted-and-drawn-again.py`

**How it shows.** It takes plain use. The tester saw this: 20 units with subjects move twice a second. ATAK got 184 and 441 forced deletions in 580 moves, each followed by the unit again. Now and then the map's answer lacks units too (2 of 794 here; up to 3 of 20 units in another run). In a run by hand, a repeat of a CoT alarm under a publisher's own subject was cancelled and raised anew.

**Cause.** The state often has a unit's next position before the live reader does. The old one is then withdrawn at once, before the new one is shown.

It has no fix yet.
