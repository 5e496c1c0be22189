#!/usr/bin/env python3
"""Promise M3. A bridge's topics were changed, and no reading has come since. The post takes in 20 readings with its tablets paused, the bridge is killed,
the tablets wake, and a standby takes over. Expected: each reading once. Happens: twice. `control` makes no change before."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker = site(), Broker()
if not CONTROL:
    mqtt(m, "--topic", "g/#", "--topic", "z").stop()
first = mqtt(m, "--topic", "g/#")
second = Bridge(m, "mqtt", "--topic", "g/#", state="second").says("standing by"); time.sleep(6)
m.kill(1, 2, how=signal.SIGSTOP), sense(("g/1", f"r{i}") for i in range(20)), time.sleep(1)
first.stop(signal.SIGKILL), m.kill(1, 2, how=signal.SIGCONT)
second.says("subscribed"), quiet(m, still=8); got = readings(m)
assert len(got) == 20, got
finish(not twice(got), f"{twice(got)} of 20 readings came twice")
