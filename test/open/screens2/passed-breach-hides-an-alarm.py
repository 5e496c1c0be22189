#!/usr/bin/env python3
"""atak.md: "An alarm stands until it is cancelled".

A tracker raises an alarm, and then reports a breach of a geofence under the same uid.
Expected: the alarm stays in the state. Happens: the breach takes its place. `control` has the breach first."""
import sys; sys.dont_write_bytecode = True
from screens import *
from alerts import *
m = site(3); cot_in(m); sender = call()
breach = lambda: event("T1", "b-a-g", 8, detail='<emergency type="Geo-fence Breached">T1</emergency>')
for made in (breach, raised) if CONTROL else (raised, breach): say(sender, made())
finish(stands(m), f"the alarm is in the state: {stands(m)}")
