#!/usr/bin/env python3
"""Promises B2, C17; CHANGELOG: a stranded update comes back "after a revoked post had recovered it".

Two tablets have small disks, and have been running long enough to shed. The true post accepts 10 updates with them alone, and is destroyed. They meet a stolen spare
that a thief has promoted, which publishes 10 orders, recovers those updates, and streams for 15 s, so that the tablets shed a segment.
Elsewhere the operator promotes the other spare and revokes the stolen one. The site heals.
Expected: the true post's updates come back, and the thief's stay out.
What happens: none comes back, though four tablets in reach have the thief's copies. The warning counts them as the thief's, and `republish` would let in its orders too.
`control` gives the two tablets large disks."""
from desk import *

m = site(9, spares=(3, 6))
for n in (1, 2) * (not CONTROL):
    own_disk(m, n, 80)
OLD = 80000
m.start(*m.nodes), accepting(m), bulk(m, "old", OLD), reach(m, OLD, *m.nodes, seconds=90), time.sleep(5)
m.split([0, 1, 2], [3, 4, 5]), unlinked(m, 0, 1, 2), unlinked(m, 3, 4, 5), bulk(m, "true", 10), reach(m, OLD + 10, 1, 2), m.kill(0)
promote(m, 3), bulk(m, "thief", 10, 3), m.split([1, 2, 3, 4, 5]), reach(m, OLD + 20, 1, 2, 3)
assert until(lambda: not any(m.status(n)["stranded_branches"] for n in (1, 2, 3)), 40)
time.sleep(5)
sensors = feed(m, "sensor", 300, 3)
reach(m, OLD + 4500, 1, 2, seconds=60), sensors.kill(), m.kill(3)
m.say("tablet 1 has", m.status(1)["disk_free_bytes"], "bytes free, and", sorted(os.listdir(m.log(1))), fault=False)
promote(m, 6), revoke(m, "tablet-3", 6), m.split()
assert until(lambda: m.status(1)["revoked"] and m.status(2)["revoked"], 30)
until(lambda: m.status(6)["delivered"] >= OLD + 10, 40)
found = [u[1].decode() for u in m.history(6, OLD, m.status(6)["delivered"] - OLD + 1)]
finish(among(found, "true") == 10 and not among(found, "thief"), f"{among(found, 'true')} of the true post's 10 accepted updates are in the stream; "
       f"stranded_branches {[m.status(n)['stranded_branches'] for n in (1, 2, 6)]}; the post's warnings: {m.status(6)['warnings'] or None}")
