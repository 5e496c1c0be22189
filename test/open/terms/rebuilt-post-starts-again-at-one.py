#!/usr/bin/env python3
"""Promises C12, B3 (K16): a post whose log is missing or old waits for every tablet, or for `promote`.

The post accepts 100 updates and is lost. Its folder is copied again from the key stick, whole, as for the first start. Two unused
tablets are switched on beside it. The crews are out of reach.
Expected: it does not give out a used number unless it is promoted.
Happens: it accepts at once, and gives the number 1 again.
`control` copies only the three keys."""
import sys; sys.dont_write_bytecode = True
from common import *

m = site(6, [])
shutil.copytree(m.dir(0), f"{HOME}/keystick")
m.start(0, 1, 2, 3), accepting(m), bulk(m, "old", 100), level(m, 0, 1, 2, 3)
m.kill(0), shutil.rmtree(m.dir(0)), m.split([1, 2, 3])
shutil.copytree(f"{HOME}/keystick", m.dir(0), ignore=shutil.ignore_patterns("log") if CONTROL else None)
m.start(0, 4, 5)
if not until(lambda: m.status(0)["accepting"], 40):
    finish(True, f"the post is {m.status(0)['state']}")
seq = post(m, 0, "new")["seq"]
finish(seq > 100, f"with no promotion, a new update was accepted as number {seq}; 100 had been accepted")
