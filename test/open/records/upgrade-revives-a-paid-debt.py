#!/usr/bin/env python3
"""Promises O8, O11. Under da554ec a tablet on a slow link is switched off with a mark ahead of its packets. A spare is promoted, and the branch is all recovered. The site is upgraded, and the tablet comes back. Expected: the export passes. `control` runs this release throughout."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from common import *

m = mesh(7, [(0, 2), (0, 3), (2, 3), (1, 4), (1, 5), (4, 5), (2, 6), (2, 4), (3, 5)], spares=[1], binary=BIN if CONTROL else beside("da554ec"))
m.links[(2, 6)] = 40
m.shape(), m.start(*m.nodes), accepting(m), bulk(m, "before", 20), level(m, 0, *m.nodes)
m.split([1, 4, 5]), bulk(m, "last", 150), time.sleep(.3), m.split([1, 4, 5], [6]), time.sleep(4), stop(m, 6)
promote(m, 1), m.split(), settled(m, 1, 170), time.sleep(10), stop(m, *m.procs)
m.binary = BIN; m.links[(2, 6)] = 0; m.shape(), m.start(*m.nodes), accepting(m, 1), level(m, 1, *m.nodes), time.sleep(40)
good, count, words = record(m, 1, "stick")
finish(good and not m.status(1)["warnings"], f"170 accepted; {words}; warnings {m.status(1)['warnings']}")
