# A large MQTT message that equalled an earlier one was never published
- State: fixed
- Kind: loss
- Case: `brokers/large-message-that-comes-back-is-never-published`
- Found by: a tester (a model)
- Test: `TestNoReadingIsLostAndAnyRepeatIsMarked`

**How it showed.** A topic had plan A, plan B and plan A again, of 1.2 MB each. B stayed the latest, though the bridge said that it had put all three.

**Cause.** The put's key was a hash of the content, so the post took the third for a retry of the first.

**Fix.** A large message has a record in the outbox, as [the design](../large-messages-in-the-outbox.md) says. The key is that record's name.
