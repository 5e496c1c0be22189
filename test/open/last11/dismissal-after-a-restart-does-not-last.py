#!/usr/bin/env python3
"""security.md: `republish --dismiss` leaves them out "and ends the warning"; it returns only "if later ones turn up".

The post warns of 100 withheld updates. The site restarts, the two holders last. Before they are back the operator dismisses, and is told that it is done.
Expected: the warning stays away, as in 89f110f. Happens: it returns, for the same 100. `control` dismisses once the holders are back."""
from common import *
m = mesh(6, [(0,1),(0,2),(1,2),(2,4),(1,5),(3,4),(3,5),(4,5)], spares=[3])
m.start(*m.nodes), accepting(m), bulk(m, "a", 1); time.sleep(3)
m.split([3,4,5]); m.promote(0, wait=30); m.promote(3, wait=30); accepting(m), accepting(m, 3)
print(m.cli("site", "revoke", "tablet-3", "--node", m.api(0)).returncode)
bulk(m, "east", 100, 3); time.sleep(2); m.kill(3); m.split()
assert until(lambda: m.status(0)["withheld"], 40); time.sleep(8); print(m.status(0)["warnings"])
live = (0,1,2,4,5); m.kill(*live); m.start(0,1,2)
if CONTROL:
    m.start(4,5)
    assert until(lambda: "so far: 100" in str(m.status(0)["warnings"]), 40)
assert until(lambda: m.status(0)["withheld"], 40); print(m.status(0)["warnings"])
d = m.cli("republish", "tablet-3", "--dismiss", "--node", m.api(0)); print(d.returncode, d.stdout, d.stderr)
m.start(4,5); time.sleep(25); s = m.status(0)
finish(not s["withheld"], f"{s['delivered']} {s['warnings']}")
