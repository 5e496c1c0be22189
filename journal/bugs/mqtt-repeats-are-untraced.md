# MQTT runs have repeated readings for causes that were not traced
- State: open
- Kind: wrong
- Case: N105
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestTwoBreaksWhileWitnessesAreReadRepeatNothing` in `internal/api/bridge/mqtt`, which skips while it shows

MQTT runs repeated readings for causes that were not traced: 2 in a change of topics, 512 and 16,834 with restarts of the broker, and 301 to 713 under rapid kills.

At 89f110f the evidence was in bugs/reading-in-a-switch-comes-twice, bugs/read-only-broker-repeats-at-a-takeover; journal/a-witness-names-the-offer.md.

**What is known now.** The 2 came from a way of switching that has since been replaced. All the others were at a broker that allows no notes. There, asking for a witness ends it, and each has two copies.
So two connections in a row that break while they ask leave no proof, and the readings on their way go again. The test shows that in the model. It fits the runs with rapid kills, but those were not run again.

With notes, ten new seeds of `connectors/load_mqtt.py` with every kind of fault lost and repeated none of 109,152 readings. Five ran on mosquitto 2.0.11, and five on 2.0.20.

**Not built.** The bridge could refuse a broker that allows no notes, and the witnesses could go. A site whose broker is somebody else's would then get no readings at all.
