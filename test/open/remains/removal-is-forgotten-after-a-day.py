"""A hazard is removed under a stamp. Its older value comes 25 hours later.

It should stay removed. `control` waits 23 hours."""
import time

from scenes import begin, held, post, shift_clock
from common import level, site
from stage import CONTROL, finish

first, older, removal = (f"{int((time.time() - ago) * 1e6):032x}00000001" for ago in (120, 60, 0))
m = begin(site(3))
post(m, 0, "first", subject="hazards/7", stamp=first)
post(m, 0, "", key="removal", subject="hazards/7", stamp=removal, remove="true")
for n in m.nodes:
    shift_clock(m, n, (23 if CONTROL else 25) * 3600)
for i in range(5):
    post(m, 0, f"tick-{i}", subject="tick")
    time.sleep(1)
post(m, 0, "older", subject="hazards/7", stamp=older)
level(m, 0, 1)
text, marks = held(m, 1, "hazards/7")
finish(not text, f"the state has {text!r}, with the marks {marks}")
