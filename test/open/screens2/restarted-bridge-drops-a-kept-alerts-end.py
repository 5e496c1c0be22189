#!/usr/bin/env python3
"""bridges.md, `kept the alert of`: "cancel or delete it again over a new connection".

A cancellation is passed by an alarm, the bridge is restarted, and the same bytes are sent again.
Expected: the alarm is ended. Happens: it stands. `control` leaves the bridge running."""
import sys; sys.dont_write_bytecode = True
from screens import *
from alerts import *
m = site(3); running = cot_in(m); first = call()
held = cancelled(); time.sleep(1)
say(call(), raised()); say(first, held); assert stands(m)
if not CONTROL: running.terminate(), running.wait(60), cot_in(m)
say(call(), held)
finish(not stands(m), f"the alarm is in the state: {stands(m)}")
