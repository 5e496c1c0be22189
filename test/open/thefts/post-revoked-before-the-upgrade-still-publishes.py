#!/usr/bin/env python3
"""Promises S7, O12; CHANGELOG: "What a revoked post accepts after a restart is withheld."

Under da554ec the post is stolen, the spare is promoted, and the post is revoked there. Two tablets are off meanwhile. The site is upgraded as the changelog says.
The thief then starts the post beside those two tablets, and publishes 10 orders. The tablets return.
Expected: the orders are withheld.
What happens: every tablet delivers them, with no warning.
`control` makes the revocation after the upgrade. `again` makes it before and repeats it after."""
from desk import *

m = site(6, spares=(3,), binary=beside("da554ec"))
m.start(*m.nodes), accepting(m), bulk(m, "true", 20), reach(m, 20, *m.nodes), time.sleep(2)
stop(m, 0, 4, 5), promote(m, 3), bulk(m, "new", 5, 3)
if not CONTROL:
    revoke(m, "post", 3)
time.sleep(2), stop(m, 1, 2, 3)
m.binary = BIN
m.split([0, 4, 5]), m.start(1, 2, 3), accepting(m, 3, 60)
if CONTROL or "again" in sys.argv:
    revoke(m, "post", 3)
m.start(0, 4, 5), accepting(m, 0, 60), bulk(m, "thief", 10), reach(m, 30, 4, 5), m.kill(0), m.split()
assert until(lambda: m.status(4)["revoked"], 30)
until(lambda: m.status(1)["delivered"] >= 35, 20)
got = among(names(m, 1), "thief")
finish(not got, f"tablet 1 delivers {got} of the thief's 10 updates; the post's warnings: {m.status(3)['warnings'] or None}")
