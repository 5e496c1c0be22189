# A sender with no clock could not cancel an SOS that had come as a datagram

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestASenderWithNoClockCanEndAnAlertThatCameAsADatagram`

**How it showed.** A tracker sent an SOS with no time over its connection and as a datagram. It cancelled 7 s later on that connection, and the SOS stood. A stopped clock did the same.

**Cause.** It came with the rule that protects a datagram's alert from an older end. An event with no time is given its arrival, so the copy passed for a newer alert. And every standing connection was begun before a datagram, which says nothing of when its bytes were written.

**Fix.** A datagram is a newer alert only by its sender's own time. Against a datagram, an end gives way if it is timed earlier. With an equal time or none, it gives way only for the 5 s that a datagram may be on its way.

**What it cost.** Without a working clock, nothing orders the two. An end that the network holds for over 5 s ends a later datagram's alert. A true end within those 5 s must be sent again, and so must one from a clock that has gone back, by datagram or a new connection.
