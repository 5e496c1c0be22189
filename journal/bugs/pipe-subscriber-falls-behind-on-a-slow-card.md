# Pipe subscriber falls behind on a slow card
- State: open
- Kind: promise
- Case: `clients2/pipe-subscriber-falls-behind-on-a-slow-card`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/pipe-subscriber-falls-behind-on-a-slow-card.py`

**How it shows.** It takes plain use. The tester saw this: With syncs of 25 ms (a delay added by strace), `subscribe --cursor FILE | program` had 3,644 of 7,497 updates after 25 s at 300 a second. 89f110f had 7,437.

**Cause.** As the tester read the code: cmd/tidecast/cursorfile.go `announce` now syncs before each write to a pipe, and a write is at most 4,096 bytes. So a sync of over 13 ms cannot keep up.

It has no fix yet.
