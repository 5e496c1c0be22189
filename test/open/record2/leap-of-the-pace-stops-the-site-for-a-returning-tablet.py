#!/usr/bin/env python3
"""Catching up: the post may slow for a tablet "no sooner and no more than that takes". design/governor.md: the window ignores
such a tablet; a long backlog leaves the post 93% of its intake, and a short one a tenth.

400 updates are offered a second. A tablet on a link of 200 lacks 12,000, and has a live reader and one in order. It is cut off for 9 s.
Expected: in every 20 s after its return, the post accepts at least a twenty-fifth of the cut.
Happens: the whole site gets 1 update a second for about 45 s.
`control` leaves out the reader in order.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)])
m.links[2, 3] = 200
m.shape(), m.start(0, 1, 2), accepting(m), bulk(m, "old", 12000), time.sleep(3)
feed(m, "new", 400), m.start(3)
live = Reader(m, 3, "--from", "latest")
assert until(lambda: live.got, 30), live.said()
if not CONTROL:
    Reader(m, 3)
other = Reader(m, 1, "--from", "latest")
time.sleep(30), m.split([3]), time.sleep(9), m.split()
back: float = now()
time.sleep(82)
each: list[int] = [sum(back + s <= at < back + s + 1 for _, _, at in other.got) for s in range(80)]
assert sum(each), other.said()
worst: float = min(sum(each[s:s + 20]) for s in range(61)) / 20
still: list[int] = [s + 1 for s, count in enumerate(each) if count <= 3]
finish(worst >= 8, f"a current tablet got {worst:.1f} a second in its worst 20 s, of a cut of 200; {len(still)} seconds had 3 or fewer, "
       f"the last {max(still, default=0)} s after the return; from 60 to 80 s it got {sum(each[60:]) / 20:.0f}")
