#!/usr/bin/env python3
"""Promises O8 (an export from a running node includes its branches, and lacks at most the last 2 s, or exits 1), O11.

A running tablet holds 500 accepted updates of a stranded branch. An export of it begins, to a slow stick (here the export is paused at its
first write). Meanwhile the post recovers the branch, and the tablet deletes its copy. No disk fails.
Expected: the stick has the 500 updates, as a branch or in the stream, or `export` exits 1.
What happens: it has none, and `export` and `read` exit 0.
`control` starts the post only after the export.
"""
from common import *

m = site(6, [3], compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 3000), level(m, 0, *m.nodes)
m.split([0, 1, 2]), bulk(m, "west", 500), level(m, 0, 1, 2), stop(m, 0, 2)
promote(m, 3), post(m, 3, "east"), level(m, 3, 4, 5), stop(m, 3), m.split(), level(m, 4, 1)
assert until(lambda: shelf(m, 1), 20)
time.sleep(3)
export = spawn(BIN, "export", m.dir(1), "stick", stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
while not os.path.exists(HOME + "/stick/lock"):
    assert export.poll() is None
export.send_signal(signal.SIGSTOP)
if not CONTROL:
    m.start(3), accepting(m, 3, 60)
    assert until(lambda: m.status(1)["delivered"] == 3501, 60) and until(lambda: not shelf(m, 1), 90)
export.send_signal(signal.SIGCONT)
said, shown = export.communicate()[0], m.cli("read", "stick")
has = sum(open(p, "rb").read().count(b"west-") for p in glob.glob(HOME + "/stick/*.seg"))
finish(has >= 500 or export.returncode, f"the stick's files have {has} of the 500; export gave exit {export.returncode}, {said[:45]!r}; read gave exit {shown.returncode}")
