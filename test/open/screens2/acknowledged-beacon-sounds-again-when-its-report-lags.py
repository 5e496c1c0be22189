#!/usr/bin/env python3
"""M8; atak.md: an alarm "that a crew also reports is shown once, as that crew's".

A crew's ATAK beacon is heard by the post's cot-in and by its own cot-out. Another crew acknowledges all that its panel shows. The beacon
repeats 5 times; for the last two the caller's tablet has no mesh link, for 8 s.
Expected: nothing new sounds. Happens: as soon as the crew's report lags the post's copy, the panel sounds again and ATAK gets a second alert.
`control` has only cot-out hear it."""
from screens import *

m = site()
cot_in(m), serve(m, 1), serve(m, 2)
boat, caller, other = Map(m, 2), Atak(1), Atak(2)
def beacon() -> None:
    xml = alarm(caller.uid)
    if not CONTROL:
        to_cot_in(xml)
    caller.send(xml)
time.sleep(2), beacon()
assert until(lambda: other.alerts and boat.panel(), 10)
time.sleep(3), boat.acknowledge()
before, sounded = len(other.raised), []
for repeat in range(5):
    if repeat == 3:
        linked = len(other.raised) - before
        m.split([1])
    beacon()
    end, heard = now() + 4, False
    while now() < end:
        heard = heard or bool(boat.panel())
        time.sleep(0.02)
    sounded.append(heard)
again = len(other.raised) - before
finish(not again and not any(sounded), f"5 repeats raised {again} new alerts in another ATAK ({linked} in the 3 with no fault); the acknowledged panel sounded again at {sounded}")
