# An older cancellation can end an SOS that came only as a datagram

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/late-cancellation-ends-an-sos-by-datagram.py`

**How it shows.** A tracker's cancellation was held up on its connection, and its next SOS came first as a datagram. `tidecast sos` then listed nothing.

**Cause.** [The guard](datagram-copy-lets-a-passed-cancellation-end-an-sos.md) compares connections, and a datagram has none.
