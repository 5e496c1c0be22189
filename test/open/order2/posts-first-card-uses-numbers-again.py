#!/usr/bin/env python3
"""Promise T46: "a branch needs a promotion, a theft, or a whole disk that somebody has rolled back to an image". Nothing is copied here.

The post's log is moved aside, and the post goes on from an empty one once every tablet has answered. Later the first log is moved back, and
the post starts beside two tablets with emptied disks. Expected: it waits. What happens: it uses numbers again. `control` leaves the tablets' disks alone.
"""
from common import *

m = site(7, [])
begin(m)
m.kill(0), os.rename(m.log(0), f"{HOME}/first-card"), m.start(0)
used = publish(m, 0, *(f"reading-{i}" for i in range(10)))
assert until(lambda: all(m.status(n)["delivered"] == used for n in m.nodes), 20)
m.kill(0, 5, 6), shutil.rmtree(m.log(0)), os.rename(f"{HOME}/first-card", m.log(0))
for n in () if CONTROL else (5, 6):
    shutil.rmtree(m.log(n))
m.split([0, 5, 6]), m.start(0, 5, 6)
answer = insist(m, 0, "order", 45)
finish(answer.get("seq", used + 1) > used, f"numbers up to {used} were in use, and the post answered {answer}; {says(m, 0)}")
