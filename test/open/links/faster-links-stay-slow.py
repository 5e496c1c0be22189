#!/usr/bin/env python3
"""Promises B7, C6. No fault. A triangle with a line of five tablets behind it has shaped links of 40 packets/s, and is offered 300.
After 30 s every link rises to 400. Expected: from 60 s later every tablet gets 85% of 300. Instead the links still read 40, and the site gets 40.
`control` has links of 400 from the start. `ladder` is 14 nodes whose links rise to 150. `late` judges after 180 s."""
from common import *
threading.excepthook = lambda _: None
LADDER, WAIT = "ladder" in sys.argv, 180 if "late" in sys.argv else 60
HIGH = 150 if LADDER else 400
PAIRS = [(n, n + 2) for n in range(12)] + [(n, n + 1) for n in range(0, 14, 2)] if LADDER else [(0, 2)] + [(n, n + 1) for n in range(7)]
m = mesh(1 + max(map(max, PAIRS)), PAIRS, HIGH if CONTROL else 40)
m.start(*m.nodes), accepting(m), feed(m, "f", 300), time.sleep(30)
m.links = dict.fromkeys(m.links, HIGH)
m.shape(), time.sleep(WAIT)
before, began = [m.status(n)["delivered"] for n in m.nodes], now()
time.sleep(25)
worst = min(m.status(n)["delivered"] - before[n] for n in m.nodes) / (now() - began)
finish(worst >= .85 * 300, f"{WAIT} to {WAIT + 25} s after the change the worst tablet gets {worst:.0f} updates a second of 300; "
       f"links read {[[round(l['send_rate_pps']) for l in m.status(n)['links']] for n in m.nodes]}")
