#!/usr/bin/env python3
"""U1, U25. CHANGELOG: "A report keeps its fate through a restart, so a retry changes nothing".

Under 89f110f a boat sends positions A and B under keys, and both are published. Out of reach, it queues C. The site is upgraded, and the boat's program sends A again under its key. The boat comes back.
Expected: C is published, and is the state's value.
Happens: the retry replaces C in the outbox, and the post drops it as a repeat. C is never published.
`control` runs the new release from the start."""
from common import *

m = mesh(4, whole(range(3)) + [(2, 3)], binary=BIN if CONTROL else OLD)
up(m, *m.nodes), accepting(m)
for name in "AB":
    send(m, 3, name.encode(), "subject=position", name)
    assert until(lambda: waiting(m, 3) == [], 30)
m.split([3])
assert until(lambda: not links(m, 3), 30)
newest = send(m, 3, b"C", "subject=position", "C")
stop(m, *m.nodes)
m.binary = BIN
up(m, *m.nodes), accepting(m)
retry = send(m, 3, b"A", "subject=position", "A")
m.split()
assert until(lambda: waiting(m, 3) == [], 60)
good = until(lambda: "C" in words(m, 0), 15)
finish(good, f"the retry was {retry['status']}, C is {call(m, 3, '/v1/outbox/' + newest['id'])[1].get('status')}, and the stream has {words(m, 0)}")
