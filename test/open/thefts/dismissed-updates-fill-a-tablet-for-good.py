#!/usr/bin/env python3
"""Promises C34, C38: tablets shed to leave a tenth of the disk free, and a full one "catches up once mended".

A thief promotes a stolen spare beside two tablets with 64 MB disks, and publishes 55 MB. The spare is revoked and its updates are dismissed. The true post
then publishes 23 MB, and its other two tablets go out of reach.
Expected: the two small tablets store the stream, and the post accepts with them.
What happens: the dismissed updates are never shed and no command removes them. Both disks are full for good, and the post refuses everything.
`control` has the true post publish the 55 MB."""
from desk import *

m = site(6, spares=(3,))
for n in 4, 5:
    own_disk(m, n, 64)
m.start(*m.nodes), accepting(m), bulk(m, "a", 20 + 48000 * CONTROL), reach(m, 20 + 48000 * CONTROL, *m.nodes)
m.split([3, 4, 5]), unlinked(m, 3, 4, 5), promote(m, 3)
last = bulk(m, "thief", 10 if CONTROL else 48000, 3)[-1]
reach(m, last, 4, 5), m.kill(3), revoke(m, "tablet-3", 0), m.split()
assert until(lambda: m.status(0)["withheld"], 30)
time.sleep(3)
assert run(m, "republish", "--dismiss", "tablet-3", "--node", m.api(0)).returncode == 0
reach(m, bulk(m, "true", 20000)[-1], 4, 5), stop(m, 1, 2), time.sleep(8)
done, s = run(m, "publish", "--node", m.api(0), "--patience", "60s", input="order\n"), m.status(4)
finish(done.returncode == 0, f"publish exits {done.returncode}; tablet 4 has {s['disk_free_bytes']} bytes free, with a log of {s['log_bytes']}")
