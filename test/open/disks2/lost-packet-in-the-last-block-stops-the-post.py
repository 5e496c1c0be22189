#!/usr/bin/env python3
"""D30. storage.md: a packet that is lost on every disk costs the updates that have a piece in it.

The 20th packet from the end is overwritten on every disk of a stopped site, and all nodes start again.
Expected: the post accepts within a minute, or its status steadily says to run `promote`. Happens: it "waits for its log to be refilled".
`control` loses the 200th packet from the end instead."""
import sys; sys.dont_write_bytecode = True
from collections import Counter
from common import *

m = site(4)
m.start(*m.nodes), accepting(m), filler(m, 0, 3000)
while m.status(0)["packets"] % 64 < 40:
    must(m, 0, "publish", "more")
level(m, 0, *m.nodes), time.sleep(5)
lost = m.status(0)["packets"] - (200 if CONTROL else 20)
stop(m, *m.nodes)
for n in m.nodes:
    ruin(m, n, lost, lost + 1)
m.start(*m.nodes)
said: Counter[str] = Counter()
accepts = until(lambda: said.update([str((s := m.status(0))["reason"])]) or s["accepting"], 70)
advises = sum(count for reason, count in said.items() if "promote" in reason) > said.total() / 2
finish(accepts or advises, f"the post {'accepts' if accepts else 'accepts nothing after 70 s'}; its reasons were {dict(said)}")
