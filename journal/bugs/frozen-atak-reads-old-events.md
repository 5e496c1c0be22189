# An ATAK that was frozen reads 1 to 2 s of old events as new
- State: open
- Kind: wrong
- Case: N35
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAClientThatReadsNothingIsDroppedThoughItsBufferHasRoom`, which pins it

An ATAK that was frozen reads 1 to 2 s of old events as if new. It is in no count.

**Proof.** The bridge writes a fresh event to a client that has read all before it. In one run the client reads it at once. In the other it freezes just then, and reads it a minute later.
Up to the write the bridge sees the same, so it must write in both or serve nobody. Bytes in another program's socket cannot be taken back or changed, and they already carry the event's true times.

That covers the first write after the freeze. The bridge goes on writing for up to a second more. To wait until each write is read would narrow that, and was not built.

**Does the argument hold?** A tester (a model) who had not written it says: for the part that it claims.
