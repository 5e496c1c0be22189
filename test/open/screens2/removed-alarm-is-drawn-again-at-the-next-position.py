#!/usr/bin/env python3
"""M42; CHANGELOG.md: "The map and ATAK agree".

A tracker raises an alarm under its own uid. The dispatcher removes it, and it leaves the map, the panel and ATAK. The tracker goes on giving its position.
Expected: only the unit comes back. Happens: the map draws the removed alarm again, while its panel says it was taken off, and ATAK has none.
`control` has the tracker cancel instead."""
from screens import *

m = site()
cot_in(m), serve(m, 1)
desk, atak = Map(m, 0), Atak(1)
to_cot_in(event("trk", "b-a-o-tbl", 10, detail='<emergency type="911 Alert">trk</emergency>')), time.sleep(1), to_cot_in(event("trk")), time.sleep(2)
assert atak.alerts and desk.panel()
to_cot_in(event("trk", "b-a-o-can", 10, detail='<emergency cancel="true">trk</emergency>')) if CONTROL else desk.remove("id trk")
assert until(lambda: not any("trk" in key for key in desk.drawn()), 10)
to_cot_in(event("trk", lat=51.6))
assert until(lambda: "id trk" in desk.drawn(), 10)
time.sleep(2)
red = [key for key, e in desk.drawn().items() if e.get("urgent")]
finish(not red, f"the map draws the alarms {red}; its panel has {desk.panel()}, and ATAK {list(atak.alerts)}")
