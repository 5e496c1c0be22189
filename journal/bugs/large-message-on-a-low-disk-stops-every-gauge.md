# One large message on a low disk stopped every MQTT reading
- State: fixed
- Kind: hang
- Case: `brokers/large-message-on-a-low-disk-stops-every-gauge`
- Found by: a tester (a model)
- Test: `TestALongMessageIsPutAndHoldsUpNoOtherTopicThoughTheFolderHasNoRoom`

**How it showed.** With 199 MiB free and an idle mesh, nothing came after a message of 2 MiB.

**Cause.** The connection's reader waited for the disk to rise above its reserve, which nothing of the bridge's could bring about.

**Fix.** A large message has a record in the outbox, as [the design](../large-messages-in-the-outbox.md) says. So it waits in memory when the disk is low, as any other does.

**What it cost.** A connection may hold two such messages in memory, of up to 16 MiB each.
