# A busy `cot-in` dropped what its sockets held three seconds after a stop
- State: fixed
- Kind: loss
- Case: `bridges/stop-drops-events-already-received`
- Found by: an independent tester (a model)
- Test: `TestWhatHasComeIsReadHoweverLongAfterAStop` in `internal/api/bridge/cotin`

**How it showed.** Tens of thousands of 60,000 markers were lost, uncounted.

**Cause.** Reading ended at a time, whatever had already come.

**Fix.** When that time comes, each socket is asked what it holds, and that much is still read: bytes, datagrams or connections.

**Cost.** A stop on a starved machine takes longer.
