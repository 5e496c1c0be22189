#!/usr/bin/env python3
"""Promises B2, C17, C20; storage.md: a node goes on trying to read a file whose read fails.

A tablet is the last holder of 500 accepted updates of a branch. Reads of its segment give EIO as the two sides meet, and it is restarted
once while that lasts. Then reads work again. The file was never damaged.
Expected: the 500 updates come back as recovered.
What happens: the tablet writes the winner's packets over them, and they are on no disk.
`control` leaves out the restart; the read errors stay.
"""
from faults import *
from cards import Failing

m = site(6, [3], compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 10), level(m, 0, *m.nodes)
m.split([0, 1, 2]), bulk(m, "west", 500), level(m, 0, 1, 2), stop(m, 0, 2, 1)
promote(m, 3), bulk(m, "east", 600, 3), level(m, 3, 4, 5)
file = m.log(1) + "/000000000000.seg"
on_disk = lambda: sum(open(p, "rb").read().count(b"west-") for p in glob.glob(m.log(1) + "/*.seg"))
had = on_disk()
m.start(1), until(lambda: m.status(1)["delivered"] == 510, 10)
with Failing(m, 1, file, "pread64"):
    m.split()
    assert until(lambda: term(m, 1) == term(m, 3), 30)
    time.sleep(3)
    if not CONTROL:
        stop(m, 1)
if not CONTROL:
    start_with_read_errors(m, 1, [file])
west = lambda: sum(n.startswith("west") for n in names(m, 3))
until(lambda: west() == 500, 30)
s = m.status(1)
finish(west() == 500, f"{west()} of 500 came back; the tablet's files had {had} of them and now have {on_disk()}; its disk_trouble is {s['disk_trouble']!r}, the post's stranded_branches {m.status(3)['stranded_branches']}")
