#!/usr/bin/env python3
"""atak.md: "An alarm stands until it is cancelled".

An alarm for BOAT1 is cancelled. Its sender calls again and raises one for BOAT9, which passes the cancellation.
Expected: BOAT1's is ended. Happens: it stands. `control` has them come in order."""
import sys; sys.dont_write_bytecode = True
from screens import *
from alerts import *
m = site(3); cot_in(m); first = call()
say(first, raised("BOAT1")); assert stands(m, "BOAT1")
held = cancelled("BOAT1"); time.sleep(.2)
if CONTROL: say(first, held)
say(call(), raised("BOAT9"))
if not CONTROL: say(first, held)
finish(not stands(m, "BOAT1"), f"BOAT1's alarm is in the state: {stands(m, 'BOAT1')}")
