# A `cot-in` that is killed loses the events that it has yet to read
- State: open
- Kind: loss
- Case: freeze it, send to it, and kill it
- Found by: a developer (a model), while fixing a related bug
- Test: `test/open/record2/killed-cot-in-loses-its-socket.py`

**How it shows.** Bytes that are still in a socket go with the process, and so does an event between its reading and [its first write](killed-cot-in-loses-what-waits-for-a-sync.md). A bridge that keeps up has those for an instant, and one that is frozen or overloaded has more.
CoT has no acknowledgement, so the sender does not send them again. The next run says that the last did not stop in good order.

**What a cure needs.** [`cot-out`'s catcher](../catching-a-killed-bridge.md) could hold these sockets too, and be settled after that first write. It would have to take datagrams. An event that is both written and caught needs a key, and a caught one must not be stamped above newer ones.
