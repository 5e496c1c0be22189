#!/usr/bin/env python3
"""U9, U10. reports.md: an urgent report waits 30 s only for one before it "that the post lacks, or cannot tell whether it has published".

A boat and a neighbour are out of reach. The boat sends an urgent note, restarts, sends an SOS of 2 KB, and dies. The neighbour comes back, over links of 40 packets/s.
Expected: the SOS is published just after the note.
Happens: the post has all of it, and holds it for 30 s, for the note that it has just published.
`control` leaves out the restart."""
from common import *

m = mesh(5, whole(range(3)))
m.links.update({(2, 3): 40, (3, 4): 40})
m.shape(), up(m, *m.nodes), accepting(m), order(m, "hello")
assert until(lambda: m.status(4)["delivered"] == 1, 30)
m.split([3, 4])
assert until(lambda: links(m, 3) == 1, 30)
def kept(count: int) -> None: assert until(lambda: len(glob.glob(m.log(3) + "/report-*")) == count, 30)
send(m, 4, b"engine trouble", "urgent=true"), kept(1)
if not CONTROL:
    stop(m, 4), up(m, 4)
send(m, 4, b"SOS " + random.randbytes(2000), "urgent=true"), kept(2)
m.kill(4), m.split()
assert until(lambda: "engine" in words(m, 0), 60)
began = now()
assert until(lambda: "SOS" in words(m, 0), 90)
finish(now() - began < 20, f"the SOS came {now() - began:.1f} s after the note")
