#!/usr/bin/env python3
"""atak.md: "An alarm stands until it is cancelled".

One uid has an alarm for BOAT1 and one for BOAT9, and the first is cancelled.
Expected: the map keeps the other. Happens: it has none. `control` raises the second after the cancellation."""
import sys; sys.dont_write_bytecode = True
from screens import *
from alerts import *
m = site(3); cot_in(m); sender, screen = call(), Map(m, 1)
shown = lambda: any("T1" in name for name in screen.drawn())
say(sender, raised("BOAT1")); assert shown()
for made, to in [(raised, "BOAT9"), (cancelled, "BOAT1")][::-1 if CONTROL else 1]: say(sender, made(to))
assert stands(m, "BOAT9")
finish(shown(), f"BOAT9's alarm is on the map: {shown()}")
