#!/usr/bin/env python3
"""T25, T26; the brief: "Every node that stays connected to a copy holder eventually gets every accepted packet."

The losing side accepts an urgent order on a new subject. The winner's two tablets are switched off, and one packet of its own readings, which have no subjects, goes bad. The sides meet.
Expected: the order comes back.
Happens: it waits until the tablets that are off return or are revoked.
`control` has no bad packet."""
from common import *

m = site(6, [3])
m.start(*m.nodes), accepting(m), say(m, 0, "x", "y"), two_posts(m)
filler(m, 3, 9000), say(m, 0, "order", "evacuate", "--urgent"), level(m, 3, 4, 5), stop(m, 4, 5)
if not CONTROL:
    with open(m.log(3) + "/000000000000.seg", "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(SLOT), 200 * SLOT)
first = m.status(3)["delivered"] + 1
m.split(), time.sleep(10)
if not m.status(3)["accepting"]:
    m.promote(3)
accepting(m, 3), recovered(m, 70), say(m, 3, "x", "z")
texts = [u.get("text") for u in events(m, 3, f"/v1/updates?from={first}", 3)]
finish("evacuate" in texts, f"since the meeting the post has published {texts}; stranded_branches {m.status(3)['stranded_branches']}, warnings {m.status(3)['warnings']}")
