# `cot-in` no longer says that a connection was reset

- State: fixed
- Kind: promise
- Case: `reset-sender-is-not-told-of`
- Found by: a tester (a model)
- Test: `TestEachConnectionThatIsResetIsToldOf`

**How it showed.** Three senders reset their connections, and the bridge had no word of it. The seventh release warns of each.

**Cause.** It came with [reading through the catcher](killed-cot-in-loses-its-socket.md), whose tap turns every failure into the end of the stream. The warning's own test has no tap.

**Fix.** The tap passes the socket's error on. While bytes are kept in the socket a peek shows none, so it asks for it. The test now reads through a tap, with and without such bytes, and also checks that a clean end is no reset.
