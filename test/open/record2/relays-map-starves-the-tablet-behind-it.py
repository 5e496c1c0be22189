#!/usr/bin/env python3
"""`rate`: a tablet that is catching up gets 85% of the cut, or of what is offered. design/history.md: if nobody else needs the newest
updates from a tablet, "it presses until the reader has caught up".

A relay and the boat behind it both lack 12,000 updates, and return by a link of 200. 170 are offered a second. The boat's only program
reads in order. The relay's only program reads from the latest, as the map does.
Expected: from 60 s on, the boat's program gets 85% of 170 a second.
Happens: it gets only what the stream leaves of the relay's link.
`control` leaves out the relay's reader.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

m = mesh(5, [(0, 1), (0, 2), (1, 2), (2, 3), (3, 4)])
m.links.update({(2, 3): 200, (3, 4): 400})
m.shape(), m.start(0, 1, 2), accepting(m), bulk(m, "old", 12000)
feed(m, "new", 170), m.start(3, 4)
if not CONTROL:
    live = Reader(m, 3, "--from", "latest")
    assert until(lambda: live.got, 30), live.said()
ordered = Reader(m, 4)
time.sleep(70)
had: int = len(ordered.got)
time.sleep(40)
rate: float = (len(ordered.got) - had) / 40
assert ordered.proc.poll() is None, ordered.said()
finish(rate >= 0.85 * 170, f"from 70 to 110 s the boat's only reader got {rate:.0f} a second, of 170 offered and a cut of 200")
