# MQTT readings can come twice after a takeover, or at a broker that allows no notes
- State: open
- Kind: wrong
- Case: N73
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestFoldersLoseNothingAtABrokerThatRefusesWitnessesToo`, which pins it

MQTT's table of "what may come twice" gained three cases (no notes, a lost broker across a split, a takeover in an upgrade), as their rows left the known issues; loaded runs repeated up to 1,147 readings, and a broker that allows neither notes nor subscriptions now repeats at every break, which the old model did not allow.

At 89f110f the evidence was in e9d8c152, 895e6fd0, abee7602; bugs/takeover-with-no-notes-and-no-witness, bugs/takeover-in-a-split-with-only-witnesses (both "fixed").

It has no fix yet.
