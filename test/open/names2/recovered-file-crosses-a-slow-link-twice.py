#!/usr/bin/env python3
"""The brief: 85% of the cut. CHANGELOG: "A file that comes back from a branch no longer ... holds up an order".

The losing side puts a map of 9 MB, which needs 92 s on the link of 100 between the sides, and then an urgent order. The site is otherwise idle.
Expected: the map is back at the post in about that time, as at 89f110f.
Happens: the order waits for the whole map to cross, and the map then crosses again.
`control` has a map of 1 MB, which is read once."""
from common import *

m = two_camps()
two_posts(m), say(m, 3, "x", "y")
size = (1 if CONTROL else 9) << 20
must(m, 0, "file", "put", make("map", os.urandom(size))), say(m, 0, "order", "evacuate", "--urgent"), m.split()
began, took = now(), {}
for subject in "order", "files/map":
    assert until(lambda: subject in state(m, 3)[0], 250)
    took[subject] = round(now() - began)
finish(took["files/map"] < size / 1024 / 85 + 20, f"seconds after the meeting: {took}")
