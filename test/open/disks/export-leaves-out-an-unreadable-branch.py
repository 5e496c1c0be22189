#!/usr/bin/env python3
"""Promises O8 (an export includes branches; storage.md: it exits 1 if the stick is known to lack accepted updates), O11.

A tablet is the last holder of 500 accepted updates of a stranded branch. It is exported while reads of its stranded-*.seg give EIO.
Expected: the stick has the branch, or `export` exits 1.
What happens: `export` exits 0 and says nothing. The stick has none of the branch, and `read` of it exits 0 too.
`control` leaves the read errors out.
"""
from common import *

m = site(6, [3], compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 10), level(m, 0, *m.nodes)
m.split([0, 1, 2]), bulk(m, "west", 500), level(m, 0, 1, 2), stop(m, 0, 2)
promote(m, 3), post(m, 3, "east"), level(m, 3, 4, 5), stop(m, 3), m.split()
level(m, 4, 1)
assert until(lambda: shelf(m, 1), 20)
time.sleep(3), stop(m, 1, 4, 5)
files = [x for f in shelf(m, 1) for x in ("-P", f)]
fault = [] if CONTROL else ["strace", "-f", "-o", "/dev/null", *files, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
done = sp.run([*fault, BIN, "export", m.dir(1), HOME + "/stick"], capture_output=True, text=True, timeout=120)
shown = m.cli("read", "stick")
assert m.cli("import", m.dir(3), "stick").returncode == 0 or done.returncode
m.start(3, 4, 5), accepting(m, 3, 60)
west = lambda: sum(n.startswith("west") for n in names(m, 3))
until(lambda: west() == 500, 15)
finish(done.returncode != 0 or west() == 500, f"the stick brought back {west()} of 500; export gave exit {done.returncode}, {(done.stdout + done.stderr)[:60]!r}; read gave exit {shown.returncode}")
