# A large MQTT message was confirmed before the mesh had it
- State: fixed
- Kind: loss
- Case: `brokers/large-message-is-confirmed-before-the-mesh-has-it`
- Found by: a tester (a model)
- Test: `TestNoReadingIsLostAndAnyRepeatIsMarked`

**How it showed.** A message of 2 MiB at another machine's broker was confirmed while no post ran, and went with the bridge's folder.

**Cause.** It had a file in the folder and no record, so its delivery looked like one that is left out, which is confirmed at once.

**Fix.** A large message has a record in the outbox, as [the design](../large-messages-in-the-outbox.md) says. That is accepted only once the file is.
