# A machine with many cards ran out of open files
- State: fixed
- Kind: promise
- Case: `outside/many-cards-use-up-the-files-kept-for-orders`
- Found by: a tester (a model)
- Test: `TestManyCardsTakeFewOpenFiles`

**How it showed.** With 80 container cards, 1,024 files and a client that leaked connections, 5 of 25 orders waited over 2.5 s.

**Cause.** The HTTP API leaves 64 files for the rest of the node, which opened a socket for each card that it greeted.

**Fix.** A node has at most 24 such sockets. One that has carried only greetings, and holds none, makes way for another card's.

**What it cost.** Past 24 busy cards, the rest share the node's own socket, so one of those that sticks holds up the others among them.
