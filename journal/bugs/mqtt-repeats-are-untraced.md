# MQTT runs have repeated readings for causes that were not traced
- State: open
- Kind: wrong
- Case: N105
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

MQTT runs repeated readings for causes that were not traced: 2 in a change of topics, 512 and 16,834 with restarts of the broker, and 301 to 713 under rapid kills.

At 89f110f the evidence was in bugs/reading-in-a-switch-comes-twice, bugs/read-only-broker-repeats-at-a-takeover; journal/a-witness-names-the-offer.md.

It has no fix yet.
