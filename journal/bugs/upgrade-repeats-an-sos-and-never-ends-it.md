# After an upgrade, a standing SOS is in ATAK's chat twice, and stays in the map's panel once it has ended
- State: fixed
- Kind: wrong
- Case: `screens2/upgrade-repeats-an-sos-and-never-ends-it`
- Found by: an independent tester (a model)
- Test: `TestAnSOSThatAnEarlierReleaseSavedEndsWithItsCall` in `internal/api/livemap`, `TestAReportOnASubjectKeepsItsChatLineWhenAnUpgradeNamesIt` in `internal/api/bridge/cotout`

**How it shows.** It takes plain use (the upgrade; it needs `89f110f` and `89f110f-map` beside PROGRAM). The tester saw this: after the upgrade ATAK's chat has a standing SOS twice, and an SOS in a saved panel stays there after "We are safe". A new map has it right.

**Cause.** An earlier release's report on a subject gets a new id, and a converted alert is not tied to its call.

**Fix.** A saved SOS gets its call from its subject. Every report on a subject has the id that 89f110f gave it, made of its sender, time and body. The cost: one that is sent again with another time is a second line in chat, as it was then.
