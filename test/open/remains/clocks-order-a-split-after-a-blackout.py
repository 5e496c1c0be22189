"""The east of a split is off for 20 s, and its clocks stand still. The post accepts "open" meanwhile, and the promoted spare then "closed".

Once the sides have met, the road should be closed, or its value marked. `control` leaves the clocks right."""
import time

from scenes import held, post, shift_clock, two_sides
from common import names, promote, status
from stage import CONTROL, finish, until

EAST = 3, 4, 5
m = two_sides()
m.kill(*EAST)
time.sleep(20)
post(m, 0, "open", subject="roads/b267")
time.sleep(1)
m.start(*EAST)
for n in EAST:
    status(m, n)
    shift_clock(m, n, 0 if CONTROL else -20)
promote(m, 3)
post(m, 3, "closed", subject="roads/b267")
time.sleep(20)
m.split()
assert until(lambda: {"open", "closed"} <= set(names(m, 4)), 60)
time.sleep(5)
text, marks = held(m, 4, "roads/b267")
finish(text == "closed" or "unjudged" in marks, f"the state has {text!r}, with the marks {marks}")
