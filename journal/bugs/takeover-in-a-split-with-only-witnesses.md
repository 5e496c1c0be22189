# A takeover in a split repeats readings at a broker that allows only subscriptions
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestWithNoNotesATakeoverInASplitGoesOnAndTellsOfRepeats` in `test/bridges`

A [witness](read-only-broker-repeats-at-a-takeover.md) vouches for a mark in the stream. Across a split the successor cannot see that mark, so it publishes the readings that were on their way as new ones. None is lost.

**What the bridge does.** The seal names the post and its term as well as the folder. Under another folder's seal from another post, a bridge counts the readings that come again with no mark,
says that they may be repeats, and names the line for the access list. The old folder, brought to the new post, repeats none.

**Why it is open.** In a split, only the broker can tell the successor under which publisher and counter a reading was offered, and this one keeps only subscriptions.

- A SUBACK is the same for a new subscription as for an old one, and nothing is retained that it could bring. Only an UNSUBACK tells, so reading a bit erases it.
  A bridge that dies before it has put the bit back has destroyed it. Spare copies only raise the number of deaths that it takes.
- A successor cannot tell a split from a destroyed post, so it could wait for ever. Meanwhile the broker's queue overflows, and readings at QoS 0 are not received. That trades repeats for a loss.

This shows that no design is exact under any number of kills. One that is exact when the successor survives its reading is possible, at up to 8,000 requests for a page of notes, and is not built.

| Option | Outcome |
| --- | --- |
| The notes themselves in subscriptions, and no witnesses | As above. Reasoned only. |
| [Refusing to take over](../lost/refuse-a-takeover-with-no-notes.patch) | Built, and taken out. It stopped the bridge after any change of post with readings on their way. Unless the old folder was brought, they still came twice once notes were allowed. |
| Publishing, and saying so | Chosen. |
