# A clean stop repeated up to 64 KB into a pipe
- State: fixed
- Kind: wrong
- Case: `clients/pipe-repeats-after-sigterm`
- Found by: an independent tester (a model)
- Test: `TestASubscriberStoppedAtAFullPipeRepeatsNothing` in `cmd/tidecast`

**How it showed.** Five stops repeated 440 of 6,950 lines.

**Cause.** The place was saved after a batch of up to 128 KB, of which a pipe takes half.

**Fix.** It is saved after each write. A pipe takes one of 4,096 bytes whole or not at all, so a stop while it is full repeats nothing.
