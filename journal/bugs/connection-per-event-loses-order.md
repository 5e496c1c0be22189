# Events that were sent over one connection each changed places
- State: fixed
- Kind: wrong
- Case: `bridges/connection-per-event-loses-order`
- Found by: an independent tester (a model)
- Test: `TestWhatAHostSendsOverOneConnectionAfterAnotherKeepsItsOrder` in `internal/api/bridge/cotin`

**How it showed.** About 60 of 200 boats ended with a cancellation in place of their new alert.

**Cause.** Connections that waited to be accepted were read side by side.

**Fix.** A connection is read only after those that its host had already closed.

**Wrong turns.** Reading what each connection holds before accepting the next would miss one that was accepted before its bytes came.

**Cost.** One host's closed connections use one core.
