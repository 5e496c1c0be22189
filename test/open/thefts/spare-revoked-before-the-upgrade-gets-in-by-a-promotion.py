#!/usr/bin/env python3
"""Promises S7, O12; CHANGELOG: "A thief's updates no longer reach the stream under a later promotion".

Under da554ec a spare is stolen, and revoked at the post, while a crew is off. The site is upgraded as the changelog says. The thief then promotes
the spare beside the crew, which is cut off, and publishes 10 orders. The thief leaves, and the crew promotes its own spare. The site heals.
Expected: the orders are withheld.
What happens: every tablet delivers them as ordinary updates, with no warning.
`control` makes the revocation after the upgrade."""
from desk import *

m = site(7, spares=(3, 6), binary=beside("da554ec"))
m.start(*m.nodes), accepting(m), bulk(m, "true", 20), reach(m, 20, *m.nodes), time.sleep(2), stop(m, 3, 4, 5, 6)
if not CONTROL:
    revoke(m, "tablet-3", 0)
time.sleep(2), stop(m, 0, 1, 2)
m.binary = BIN
m.split([3, 4, 5, 6]), m.start(*m.nodes), accepting(m, 0, 60)
if CONTROL or "again" in sys.argv:
    revoke(m, "tablet-3", 0)
promote(m, 3), bulk(m, "thief", 10, 3), reach(m, 30, 4, 5, 6), m.kill(3), promote(m, 6), bulk(m, "crew", 5, 6), m.split()
assert until(lambda: among(names(m, 1), "crew") == 5, 60)
got = among(names(m, 1), "thief")
finish(not got, f"tablet 1 delivers {got} of the thief's 10 updates; the post's warnings: {m.status(6)['warnings'] or None}")
