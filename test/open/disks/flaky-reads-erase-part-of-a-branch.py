#!/usr/bin/env python3
"""Promises B2, C17, C20; storage.md: a node goes on trying to read what it has failed to read.

A tablet is the last holder of 500 accepted updates of a branch. As the sides meet, reads of its segment give EIO for 65 s. Then the card
comes back, with one last burst of two failed reads. The file was never damaged.
Expected: the 500 updates come back as recovered.
What happens: the tablet takes a packet for a bad spot on one failed try, and erases it. Its block does not come back.
`control` has the errors last 5 s.
"""
from faults import *
from cards import Failing

m = site(6, [3], compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 10), level(m, 0, *m.nodes)
m.split([0, 1, 2]), bulk(m, "west", 500), level(m, 0, 1, 2), stop(m, 0, 2, 1)
promote(m, 3), bulk(m, "east", 600, 3), level(m, 3, 4, 5)
file = m.log(1) + "/000000000000.seg"
m.start(1), until(lambda: m.status(1)["delivered"] == 510, 10)
with Failing(m, 1, file, "pread64"):
    m.split()
    assert until(lambda: term(m, 1) == term(m, 3), 30)
    time.sleep(5 if CONTROL else 65)
    m.kill(1, how=signal.SIGSTOP)
with Failing(m, 1, file, "pread64", "EIO:when=1..2"):
    m.kill(1, how=signal.SIGCONT), time.sleep(8)
west = lambda: sum(n.startswith("west") for n in names(m, 3))
until(lambda: west() == 500, 25)
finish(west() == 500, f"{west()} of 500 came back; the post's stranded_branches is {m.status(3)['stranded_branches']}")
