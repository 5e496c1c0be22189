#!/usr/bin/env python3
"""D18, D25. storage.md: "You need do nothing for a tablet whose disk is too small"; "Bring the post and the spares into reach, and it carries on by itself".

A post, no spare, three tablets with disks of 70 MB, and one with a large disk, which dies after 20,000 updates. The feed goes on.
Expected: the post and three healthy tablets go on accepting. Happens: all three stop saving, and the post refuses even an urgent order.
`control` leaves the large tablet running."""
import sys; sys.dont_write_bytecode = True
from common import *

m = site(5)
m.padded = True
for n in 1, 2, 3:
    own_disk(m, n, 70)
m.start(*m.nodes), accepting(m), bulk(m, "before", 20000), level(m, 0, *m.nodes), time.sleep(5)
if not CONTROL:
    m.kill(4)
for i in range(30):
    if run(m, 0, "publish", "--patience", "20s", input=lines(f"p{i}", 0, 4000), seconds=40).returncode != 0:
        break
    time.sleep(3)
order = run(m, 0, "publish", "--urgent", "--patience", "75s", "evacuate", seconds=90)
finish(order.returncode == 0, f"the order: exit {order.returncode} {order.stderr.strip()[-200:]!r}; the post has delivered {m.status(0)['delivered']}, and says "
       f"{m.status(0)['reason']!r} {m.status(0)['warnings']}; a tablet says {m.status(1)['disk_trouble']!r}; segments { {n: segments(m, n) for n in m.nodes} }")
