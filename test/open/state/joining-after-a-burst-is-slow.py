#!/usr/bin/env python3
"""A tablet joins on a link of 100 packets/s, just as a burst on 20,000 subjects ends.

Expected: it has the exact state within 20 s.
Happens: in some runs it takes longer.
`control` joins a minute later."""
import sys; sys.dont_write_bytecode = True
from common import *

m = mesh(4, CORE)
m.padded, m.links[2, 3] = False, 100
m.shape(), m.start(0, 1, 2), accepting(m), burst(m, 20000, 3000000), time.sleep(60 * CONTROL)
began = now()
m.start(3), until(lambda: m.status(3)["name"], 10)
state = m.cli("state", "--json", "--node", m.api(3))
assert state.stdout.count('"subject"') == 20000, state.stderr
finish(now() - began <= 20, f"it was exact after {now() - began:.1f} s")
