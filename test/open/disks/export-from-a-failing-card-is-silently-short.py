#!/usr/bin/env python3
"""Promises O8 (an export from a running tablet lacks at most its last 2 s, or exits 1), O11.

Writes to a running tablet's card start to give EIO; reads work. It delivers 300 updates, 200 of them from memory. 5 s later it is exported.
Expected: the stick has 300 updates, or `export` exits 1, as it now does for a read-only card.
What happens: the stick has 100, and `export` and `read` exit 0.
`control` leaves the write errors out.
"""
from common import *
from cards import Failing

m = site(4, [], compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 100), level(m, 0, *m.nodes), time.sleep(4)
if not CONTROL:
    Failing(m, 3, None, "pwrite64")
bulk(m, "later", 200), level(m, 0, 3), time.sleep(5)
done, shown = m.cli("export", m.dir(3), "stick"), m.cli("read", "stick")
count = len(shown.stdout.splitlines())
finish(count == 300 or done.returncode, f"the stick has {count} of 300; export gave exit {done.returncode} and read {shown.returncode}; the tablet's disk_trouble is {m.status(3)['disk_trouble']!r}")
