# Large MQTT messages lost their order
- State: fixed
- Kind: wrong
- Case: `brokers/large-messages-lose-their-order`
- Found by: a tester (a model)
- Test: `TestNoReadingIsLostAndAnyRepeatIsMarked`

**How it showed.** Eight editions waited for the post, and were put as 8, 6, 1, 5, 4, 2, 3, 7.

**Cause.** The folder's listing served as their queue, and it is sorted by their hashes.

**Fix.** A large message has a record in the outbox, as [the design](../large-messages-in-the-outbox.md) says. It takes its turn in its topic's line.

**What it cost.** Later messages on that topic wait for the file.
