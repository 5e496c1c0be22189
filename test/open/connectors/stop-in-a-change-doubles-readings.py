#!/usr/bin/env python3
"""Promise M3 (stopping the bridge repeats nothing; a change "takes a moment"). 1.5 MB wait behind a broker link of 50 KB/s. A --topic is widened under --session, and the bridge is stopped cleanly
in the change. 20 readings are sent while it is away. Expected: each once. `control` stops it 10 s later."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker = site(), Broker(extra="log_type all\nlistener 1884 0.0.0.0\n"); flags = ["--broker", "127.0.0.1:1884", "--session", "s", "--topic"]
mqtt(m, *flags, "g/+").stop()
sense([("g/camera", f"p-{i} " + os.urandom(50000).hex()) for i in range(15)]); slow_port(1884, 50000)
log = lambda: open(f"{HOME}/broker.log").read()
bridge = Bridge(m, "mqtt", *flags, "g/#"); assert until(lambda: " s 1 g/#" in log(), 30); began = now()
if CONTROL: until(lambda: " s g/+" in log(), 30); print(f"both were in force for {now() - began:.1f} s"); time.sleep(5)
assert bridge.stop() == 0
sense([("g/1", f"r-{i}") for i in range(20)])
bridge = Bridge(m, "mqtt", *flags, "g/#"); assert until(lambda: len(readings(m, topic="g/1")) == 20, 90); quiet(m, still=6)
finish(not twice(readings(m)), f"{twice(readings(m, topic='g/1'))} of 20 readings came twice")
