# An older cancellation could end an SOS that came only as a datagram

- State: fixed
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAHeldUpCancellationLeavesAnSOSThatCameAsADatagram`, `TestAnOlderEndNeverEndsAnAlertThatCameAnotherWay`

**How it showed.** A tracker's cancellation was held up on its connection, and its next SOS came first as a datagram. `tidecast sos` then listed nothing.

**Cause.** [The guard](datagram-copy-lets-a-passed-cancellation-end-an-sos.md) compared connections, and a datagram had none.

**Fix.** A datagram counts as a call of its own from its host, so any connection that is older may bring what preceded it. The same mistake let a cancellation that was itself a late datagram end a newer SOS.
Such an end now gives way to an alert that is timed after it, and that came from its host in the last 5 s.

**What it cost.** A sender whose clock goes back cannot cancel by datagram in the first 5 s of an alert. It cannot cancel a datagram's alert over an older connection until its clock has passed that alert's time, or for 16 minutes. The log says so.
A datagram that is over 5 s late counts as new.
