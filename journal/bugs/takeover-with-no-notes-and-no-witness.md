# A takeover is not exact with neither notes nor a witness
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestATakeoverWithNoNotesAndNoWitnessIsExact` in `internal/api/bridge/mqtt`, which skips while the repeats show

**How it shows.** The broker lets the bridge write nothing, which that says at each start. [Witnesses](read-only-broker-repeats-at-a-takeover.md) then stand in for notes, but readings come twice if:

- the mesh is split, so the successor cannot see the marks;
- they went while the broker was out of reach, or have an expiry, which a witness would outlast;
- a connection ends between a witness's end and its acknowledgement, or between asking for witnesses and putting them back;
- the broker refuses those subscriptions too. Mosquitto's access list does not.

In the last case equal readings can be lost, if the broker also uses packet ids again at once and a folder comes back after another: `TestFoldersTakeTurnsAtABrokerThatAllowsNoNotes` shows that with no witnesses, three folders and seed 478.

**Where no system could do better.** If the broker hears nothing from the old bridge and the mesh is split, the new one sees the same whether a reading was published or not. At the heal, two equal updates with one packet id
could be two readings, wherever the id may have been used again.

**Why the rest is open.** In a split, [an echo](../echoes.md) by packet id and payload would lose equal readings once the ids come round. Subscriptions could spell out the old bridge's offers bit by bit. That was not built.
