# `cot-in` no longer says that a connection was reset

- State: open
- Kind: promise
- Case: `reset-sender-is-not-told-of`
- Found by: a tester (a model)
- Test: `test/open/remains/reset-sender-is-not-told-of.py`

**How it shows.** Three senders reset their connections, and the bridge had no word of it. The seventh release warns of each.

**Cause.** It came with [reading through the catcher](killed-cot-in-loses-its-socket.md), whose tap turns every failure into the end of the stream. The warning's own test has no tap.
