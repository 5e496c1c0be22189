#!/usr/bin/env python3
"""O15: a node has all that was accepted over 5 s before the time that its `stale_s` points to.
A post and 39 tablets stand in a line, and nothing is published. The line breaks beyond tablet 2, and the post accepts an order.
Expected: no tablet that lacks the order points to a time over 5 s after that. What happens: the far ones say 0.3 for about 9 s, and stay that much too low.
`control` keeps a stream running."""
from common import *
SIZE = 40
m = mesh(SIZE, [(i, i + 1) for i in range(SIZE - 1)], 400)
m.start(*m.nodes), accepting(m, 0, 60), post(m, 0, "first"), level(m, 0, SIZE - 1)
CONTROL and feed(m, "a", 30)
time.sleep(25), m.split([0, 1, 2])
seq, accepted, worst = post(m, 0, "order", urgent=True)["seq"], now(), (0, 0, 0)
while now() < accepted + 15:
    asked, s = now(), m.status(SIZE - 1); time.sleep(0.2)
    if s["name"] and s["delivered"] < seq:
        worst = max(worst, (round(asked - s["stale_s"] - accepted, 1), round(asked - accepted, 1), round(s["stale_s"], 1)))
finish(worst[0] <= 5, "the last tablet lacks the order, and says that it had everything {} s after that was accepted (at {} s, stale_s was {})".format(*worst))
