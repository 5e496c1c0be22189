#!/usr/bin/env python3
"""mqtt.md: "Replace every topic: ... The bridge publishes what waits on the old ones before it subscribes."

A second bridge has the gauges for a while, beside the first, and gives them up. The first is then stopped, 50 readings come, and all its topics are replaced.
Expected: the 50 are published. Happens: none is, and the bridge says how to get them, which this then does. `control` never gives the second bridge the gauges."""
from gear import *
m, broker = site(), Broker()
first = mqtt(m, "--topic", "gauges/#")
mqtt(m, "--topic", "z", *["--topic", "gauges/#"] * (not CONTROL), "--session", "weir", state="second").stop()
mqtt(m, "--topic", "z", "--session", "weir", state="second"), time.sleep(3)
assert first.stop() == 0
sense(("gauges/7", f"r-{i}") for i in range(50))
b = mqtt(m, "--topic", "levels/#"); quiet(m)
published = len(readings(m))
assert published == 50 or "has not been read" in b.said(), b.said()
mqtt(m, "--topic", "gauges/#"), quiet(m)
assert len(readings(m)) == 50 and not twice(readings(m)), "a bridge with the old topics did not get them once"
finish(published == 50, f"{published} of 50 readings were published")
