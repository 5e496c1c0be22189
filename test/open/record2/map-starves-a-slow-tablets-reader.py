#!/usr/bin/env python3
"""`rate`, and design/history.md: "History gets what the stream leaves, and the governor sees that it leaves some".

The post has --min-rate 250 and is offered 250 a second. A tablet that lacks 12,000 updates joins by a link of 200. One program there
reads from the latest, as the map does, and `subscribe` reads in order.
Expected: from 60 s on, the reader in order gets at least 5% of the link (the manual says about 7%), and something in every 20 s.
Happens: it gets one block in about 35 s, or 1% of the link, while the live reader falls ever further behind too.
`control` leaves out --min-rate.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)], flags={} if CONTROL else {0: ["--min-rate", "250"]})
m.links[2, 3] = 200
m.shape(), m.start(0, 1, 2), accepting(m), bulk(m, "old", 12000)
feed(m, "new", 250), m.start(3)
live = Reader(m, 3, "--from", "latest")
assert until(lambda: live.got, 30), live.said()
ordered = Reader(m, 3)
time.sleep(70)
had: int = len(ordered.got)
time.sleep(50)
rate: float = (len(ordered.got) - had) / 50
assert live.proc.poll() is None and ordered.proc.poll() is None
finish(rate >= 10, f"from 70 to 120 s the reader in order got {rate:.1f} a second on a link of 200; the live one is {m.status(0)['delivered'] - live.got[-1][0]} behind")
