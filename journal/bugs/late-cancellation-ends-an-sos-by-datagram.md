# An older cancellation can end an SOS that came only as a datagram

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** [The guard](datagram-copy-lets-a-passed-cancellation-end-an-sos.md) compares connections, and a datagram has none.
