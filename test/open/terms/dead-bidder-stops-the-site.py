#!/usr/bin/env python3
"""A spare takes over within seconds.

A spare has taken over. The post comes back, and is killed as it bids for its role.
Expected: the spare accepts again within 20 s.
Happens: nothing is accepted for 25 s or more."""
import sys; sys.dont_write_bytecode = True
from common import *

m = mesh(6, itertools.combinations(range(6), 2), 100, spares=[1])
m.start(*m.nodes), accepting(m), time.sleep(5)
m.kill(0), accepting(m, 1), feed(m, "f", 50, 1)
m.start(0), time.sleep(7)
end = now() + 120
while m.status(0)["state"] not in ("recovering", "accepting"):
    assert now() < end, "the post never bid"
    time.sleep(0.001)
m.kill(0)
began = now()
time.sleep(1)
if m.status(1)["accepting"]:
    finish(None, "it died before its bid left")
until(lambda: m.status(1)["accepting"], 90)
finish(now() - began < 20, f"nothing was accepted for {now() - began:.0f} s")
