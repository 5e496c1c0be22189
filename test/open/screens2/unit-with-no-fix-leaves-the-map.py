#!/usr/bin/env python3
"""M21, M25: 0, 0 is not drawn, and a thing goes only when its subject is replaced, removed or expires.

A boat is published under a subject. Another update with its id, under another subject, is at 0, 0.
Expected: the boat keeps its last place, which the state still has. Happens: it leaves the map and ATAK.
`control` publishes both under one subject."""
from screens import *

m = site()
serve(m, 1)
boat, atak = Map(m, 1), Atak(1)
publish(m, point("boat7"), "subject=gps/boat7")
assert until(lambda: "id boat7" in boat.drawn() and "boat7" in atak.items, 10)
publish(m, point("boat7", 0).replace("-2.6", "0"), "subject=" + ("gps/boat7" if CONTROL else "radio/boat7"))
time.sleep(2), atak.send(alarm(atak.uid)), time.sleep(4)  # any call for help has the screens judge everything again
shown = {"map": "id boat7" in boat.drawn(), "ATAK": "boat7" in atak.items}
finish(all(shown.values()), f"the boat is shown: {shown}")
