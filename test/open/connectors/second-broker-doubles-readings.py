#!/usr/bin/env python3
"""Promise M3. Two brokers have a bridge each, with the same topics and one folder. The bridge of the first is stopped with 200 readings waiting while the mesh is down.
The bridge of the second is then started for the first time, and the first after it. Expected: each reading once. Happens: the second publishes the spool of the first, whose broker then sends them all again.
`control` gives the second a folder of its own."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m = site(3)
Broker()
open(f"{HOME}/b2.conf", "w").write("user root\nlistener 1884 127.0.0.1\nallow_anonymous true\n")
spawn("mosquitto", "-c", f"{HOME}/b2.conf", stderr=sp.DEVNULL)
T = ["--topic", "gauges/#"]
a = mqtt(m, *T)
m.kill(1, 2)
sense([("gauges/1", f"r{i}") for i in range(200)]), time.sleep(1)
assert a.stop() == 0
m.start(1, 2), accepting(m)
b = mqtt(m, *T, "--broker", "127.0.0.1:1884", state="other" if CONTROL else "state")
quiet(m)
a = mqtt(m, *T)
quiet(m, still=7)
got = readings(m)
finish(len(got) == 200 and not twice(got), f"{len(got)} of 200 readings are published, {twice(got)} twice")
