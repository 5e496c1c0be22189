# After an upgrade, a standing SOS is in ATAK's chat twice, and stays in the map's panel once it has ended
- State: open
- Kind: wrong
- Case: `screens2/upgrade-repeats-an-sos-and-never-ends-it`
- Found by: an independent tester (a model)
- Test: `test/open/screens2/upgrade-repeats-an-sos-and-never-ends-it.py`

**How it shows.** It takes plain use (the upgrade; it needs `89f110f` and `89f110f-map` beside PROGRAM). The tester saw this: after the upgrade ATAK's chat has a standing SOS twice, and an SOS in a saved panel stays there after "We are safe". A new map has it right.

**Cause.** An earlier release's report on a subject gets a new id, and a converted alert is not tied to its call.

It has no fix yet.
