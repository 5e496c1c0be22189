#!/usr/bin/env python3
"""Promises C9, C16; journal/bugs says that a restarted post resumes though a packet of its last block is lost on every disk.

A post, a spare and two tablets stop cleanly. Packet 280 of 300 is spoilt on every disk, and all start again.
Expected: some node accepts after about 10 s. Happens: the spare bids after 10 s and fences the post, and neither opens a term. `control` has no spare."""
from common import *

m = site(4, [] if CONTROL else [1])
m.start(*m.nodes), accepting(m), bulk(m, "a", 300)
assert until(lambda: all(m.status(n)["delivered"] == 300 for n in m.nodes), 20)
time.sleep(3), m.kill(*m.nodes, how=signal.SIGTERM), [m.procs.pop(n).wait() for n in m.nodes]
for n, at in itertools.product(m.nodes, (300, 500, 700)):
    flip(m.log(n) + "/000000000000.seg", 280 * 1156 + at)
narrate(m, 0, 1), m.start(*m.nodes)
finish(until(lambda: any(m.status(n)["accepting"] for n in (0, 1)), 100), str([(m.status(n)["state"], m.status(n)["reason"]) for n in (0, 1)]))
