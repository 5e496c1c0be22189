#!/usr/bin/env python3
"""Promise M5; bridges.md: "a topic that you remove stops", and what the broker keeps on it is published by "the first bridge to ask for it". No fault.
The bridge has gauges, rain and cams. Rain and cams are removed, and 300 camera frames and 5 rain readings come. Rain alone is then added again.
Expected: the 5 rain readings, and no frame. Happens: all 300 frames are published. `control` never had cams."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker = site(), Broker()
def run(*names):
    bridge = mqtt(m, *(word for name in names for word in ("--topic", name + "/#")))
    sense([("gauges/1", "test-" + "-".join(names))]), quiet(m, still=8)
    assert bridge.stop() == 0
    return bridge
run("gauges", "rain", *["cams"] * (not CONTROL)), run("gauges").says("has been emptied", 1)
sense([("cams/weir", f"frame-{i}") for i in range(300)] + [("rain/1", f"rain-{i}") for i in range(5)])
run("gauges", "rain")
assert len(readings(m, topic="rain")) == 5
frames = len(readings(m, topic="cams"))
finish(not frames, f"{frames} of 300 frames were published, which came on a removed topic that no bridge asks for")
