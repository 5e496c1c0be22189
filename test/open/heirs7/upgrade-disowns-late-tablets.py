#!/usr/bin/env python3
"""Promises C16, C9, and the changelog's "A late tablet counts as a witness once an earlier member has heard of it".

Under 89f110f, three tablets are enrolled on a running site, and the first two crews hear of them. Those two go home, and the site runs on with the late ones.
The post and the late tablets are then upgraded. Expected: the post accepts again, as it does after a plain restart.
Happens: it refuses, since the earlier members heard under a release that signs no Welcome. `control` enrols all five at the start."""
from common import *

old = beside(os.environ.get("FROM", "89f110f"))
m = mesh(6 if CONTROL else 3, itertools.combinations(range(6), 2), binary=old, flags={n: ["--max-links", "12"] for n in range(6)})
m.nodes, late = list(range(6)), [3, 4, 5]
m.shape(), m.start(0, 1, 2), accepting(m), publish(m, 0, "first")
if not CONTROL:
    added = m.cli("site", "add", *[f"tablet-{n}" for n in late], env={**os.environ, "TIDECAST_NODE": m.api(0)})
    assert added.returncode == 0, added.stderr
    shutil.copy(f"{HOME}/site/roster.key", m.dir(0))
m.start(*late), publish(m, 0, "second")
assert until(lambda: all(m.status(n)["delivered"] == 2 for n in m.nodes), 30)
time.sleep(6), m.kill(1, 2)
assert until(lambda: panel(m, 0) == late, 60), panel(m, 0)
publish(m, 0, "third"), time.sleep(2)
def restart(binary):
    m.kill(0, *late, how=signal.SIGTERM), [m.procs.pop(n).wait() for n in (0, *late)]
    m.binary = binary
    m.start(0, *late)
restart(old), publish(m, 0, "restarted"), time.sleep(2)
restart(BIN)
answer = insist(m, 0, "upgraded", 40)
finish(answer["verdict"] == "accepted", f"after the upgrade the post is {m.status(0)['state']} with {len(m.status(0)['links'])} links: {answer}")
