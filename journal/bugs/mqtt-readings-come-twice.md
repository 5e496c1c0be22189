# MQTT readings can come twice after a takeover, or at a broker that allows no notes
- State: open
- Kind: wrong
- Case: N73
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestFoldersLoseNothingAtABrokerThatRefusesWitnessesToo`, which pins it

MQTT's table of "what may come twice" gained three cases (no notes, a lost broker across a split, a takeover in an upgrade), as their rows left the known issues; loaded runs repeated up to 1,147 readings, and a broker that allows neither notes nor subscriptions now repeats at every break, which the old model did not allow.

At 89f110f the evidence was in e9d8c152, 895e6fd0, abee7602; bugs/takeover-with-no-notes-and-no-witness, bugs/takeover-in-a-split-with-only-witnesses (both "fixed").

**Proof.** This covers a broker that keeps neither notes nor witnesses. A bridge has published a reading, and dies as it confirms it. In one run the confirmation is lost. In the other it arrives, the gauge sends the same value,
and the broker sends that under the freed packet id into the dead connection. The next bridge is sent the same packet in both, and finds the same stream and folder. The first run needs it left out, and the second published.
Nothing that comes later tells them apart. The bridge publishes it, and has warned of such a broker.

The other two cases have no proof and no fix.

**Does the argument hold?** A tester (a model) who had not written it says: for the part that it claims.
