#!/usr/bin/env python3
"""Promises A4, A24: with several nodes, `subscribe` reads from the first that answers.

`subscribe --node A,B` runs over a line with a round trip of 2.2 s.
Expected, as at 89f110f, and as with one node: it prints the order.
What happens: it says that the node is silent, and retries.
`control` names one node.
"""
from common import *

m = site()
publish(m, "order")
nodes: str = ",".join(far_away(m, n, 2.2) for n in ([1] if CONTROL else [1, 2]))
spawn(BIN, "subscribe", "--node", nodes, stdout=open(f"{HOME}/out", "w"), stderr=open(f"{HOME}/said", "w"))
finish(until(lambda: "order" in read(f"{HOME}/out"), 60), f"within 60 s it printed {read(HOME + '/out')!r}, and said {read(HOME + '/said').strip()!r}")
